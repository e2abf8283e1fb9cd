# Bug 154: a leaver was sent no more readings, and was not told so

**Found by** the promise check, once, on real processes ([seed 137](../../testing/promise-checks.md)), and then shown in the simulator.

**How it showed.** A station that had left said `unknown` of a saved reading, 0.4 s after its deadline. It gave the reading 10 ms later.

**Cause.** The witnesses drop a leaver as soon as its sharing is erased (B1), so they offered it neither that record nor the open epoch's reading.
It learned of the erasure only by its next position, 2Δ after the deadline (H3). Only then did it wipe its shares, and begin to fetch from outside ([bug 54](../operating/bug-54-health.md)).

**Fix** (K6). A witness shows the erasure to each station that it drops. The station checks it as it checks the same answer to its position, which still makes up for a lost one.

**Test.** `k6_a_leaver_that_is_sent_no_more_readings_is_released_before_the_deadline`. The run on real processes was not repeated, since it showed this once in two whole checks.

**Cost.** One message from each witness for each swap. A leaver is released up to a period sooner.

**A second way,** which the promise check showed three times in three. A leaver fetches nothing until it has wiped its secrets, and that took Δ for every two. With 55 it said `unknown` of a saved reading.
The pace is for the sake of the open epoch, in which a leaver has no part. So it now wipes them all at once (`k6_a_leaver_is_released_at_once_…`, with a safeguard). The checker's case passes.
