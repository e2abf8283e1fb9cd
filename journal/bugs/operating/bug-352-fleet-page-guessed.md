# Bug 352: the fleet page showed states that it could not know

**Found by** an independent trial in a browser.

**How it showed.** With all witnesses dead, running stations were `offline`. With its own server dead, the badges and title stayed `good`. `at risk` came without a reason.

**Cause.** A station without any report defaults to `offline`. Old news only raised a banner. The margin had no note.

**Fix.** The page shows `unknown` in both cases, and names the margin or the missing spare witness.

**Tests.** `test_the_fleet_page_gives_its_reasons_and_says_what_it_cannot_know`.

**Cost.** None.
