# Bug 154: a leaver was sent no more readings, and was not told so

**Found by** the promise check, once, on real processes ([seed 137](promise-checks.md)), and then shown in the simulator.

**How it showed.** A station that had left said `unknown` of a saved reading, 0.4 s after its deadline. It gave the reading 10 ms later.

**Cause.** The witnesses drop a leaver as soon as its sharing is erased (B1), so they offered it neither that record nor the open epoch's reading.
It learned of the erasure only by its next position, 2Δ after the deadline (H3). Only then did it wipe its shares, and begin to fetch from outside ([bug 54](bug-54-health.md)).

**Fix** (K6). A witness shows the erasure to each station that it drops. The station checks it as it checks the same answer to its position, which still makes up for a lost one.

**Test.** `k6_a_leaver_that_is_sent_no_more_readings_is_released_before_the_deadline`. The run on real processes was not repeated, since it showed this once in two whole checks.

**Cost.** One message from each witness for each swap. A leaver is released up to a period sooner.
It still fetches nothing while it wipes, which takes Δ for every two secrets, and a question waits 400 ms for that.
