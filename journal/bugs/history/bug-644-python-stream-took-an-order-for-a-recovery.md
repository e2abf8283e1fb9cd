# Bug 644: the Python stream skipped readings after any order

**Found by** an independent test of the clients.

**How it showed.** A station that fetches old epochs on request lost its link for 22 s. The stream skipped 100 of 100 readings, in 3 of 8 runs.

**Cause.** It took any roster but the first for a recovery, and judged an old `unknown` by a status that it asked for afterwards.

**Fix.** The signed roster must name a recovery, the epoch must be after the newest page, and every source must have caught up before it is asked for the epoch.

**Tests.** `test_a_stream_goes_on_after_a_recovery`.
