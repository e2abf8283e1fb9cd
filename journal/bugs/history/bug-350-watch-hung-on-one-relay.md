# Bug 350: one lying relay hung `basin watch`

**Found by** an independent test of the relay and its clients.

**How it showed.** A stream of nothing but `report` events held it for 45 epochs, without a warning. A period of 0 from a server made `basin reports` panic.

**Cause.** Each skipped event began the wait anew. The period was not checked.

**Fix.** One deadline runs until the next outcome. A period of 0 is refused.

**Tests.** `and_one_that_sends_only_events_of_other_kinds`.

**Cost.** None.
