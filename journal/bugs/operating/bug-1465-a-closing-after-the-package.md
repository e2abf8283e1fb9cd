# Bug 1465: a closing after the new package passed the upgrade's guard

**Found by** an independent test of the fixes to orders and closed reaches.

**How it showed.** The witnesses of format 12 had the new package and were ready. Then a reach was closed, and two witnesses were replaced. The order for format 13 was enacted, only the two newcomers changed, and the open reach stopped, as in bug 1040. The runbook's step 2 prevents it, but its promise that `the order waits` does not hold.

**Cause.** The guard is in the new program's `basin check`. A witness of format 12 that has been told `ready` asks again only after five minutes. So the order must come within five minutes of the closing's enactment, which makes this rare.

**Fix.** Open: the program of format 12 decides when to ask, and cannot be changed. The runbook now says to close no reach during the upgrade. After a closing it says to `touch config.toml` at each witness, which makes it ask at once.

**Tests.** `test_known_issue_the_order_waits_for_witnesses_of_a_reach_closed_since`, which needs the earlier program in `FORMAT_12`. It passes with that step, and is expected to fail without.
