# Bug 883: the overview denied the flood of a reach that its relay could not open

**Found by** an independent test of the clients and connectors.

**How it showed.** Each relay lacked a different reach. After a reload the warning was gone, and the page said "No reach is at a flood stage".

**Cause.** The script knows only the reaches that have a card, and such a reach had none.

**Fix.** It has a card and a place for its warning, like a reach without a key. A large basin's summary says "No flood warning is known" while any stage is in doubt.

**Tests.** `test_a_relay_that_cannot_open_a_reach_neither_lifts_nor_denies_its_warning`.

**Cost.** In a large basin that card is in every area, as the notice is.
