# Bug 1006: a half-done rebuild said that no step was enacted

**Found by** an independent test of keys and membership.

**How it showed.** `basin swap` failed after it had enacted a `rebuild` row, and ended with `None was enacted`.

**Cause.** It looked for the plan's steps among the rosters, but the signer fills in each bequest.

**Fix.** It looks for the signed steps.

**Tests.** `a_rebuild_that_fails_half_way_says_what_stands`.

**Cost.** None.
