# Bug 565: each undecided page of a blackout waited by itself

**Found by** an independent test of the core.

**How it showed.** The holders of an unerased sharing had been swapped out, and every node was off for ten pages. Each of those pages then took 24 signed epochs.

**Cause.** Bug 462's wait looked at the next page only, so it began anew with each.

**Fix.** The wait covers every page that the same run of open epochs reaches.

**Tests.** `k8_the_undecided_pages_of_a_long_outage_share_one_wait`.

**Cost.** None. Each such page still takes a record of its own.
