# Bug 505: three attacks did not reach the rules that they test

**Found by** an independent check of the tests of the agreement.

**How it showed.** `c5_witnesses_that_forget_a_permit_…` and `c5_a_clock_that_goes_back_…_no_second_verdict` passed without C5's waits. `a5_c4_liars_gain_nothing_from_bids_that_straddle_…` never checked that the witnesses were split.

**Cause.** Other rules stopped both attacks sooner. In the first, the witnesses' marks named the lost locks, and no station bore out their clocks (T2). In the second, a peer gave the restarted witness its lock back.

**Fix.** The first now also restores whole snapshots, and replays the others' clocks. It fails once C5's waits and H2's are both removed, and passes with either.
In the second, that peer's answer is lost and the liars answer instead. It fails once the waits of C5's points 1 and 3 are both removed, and passes with either.
The third demands a missed epoch in which one honest witness prevoted the level, and a signed one in which two did. Both occur with each of ten seeds.

**Tests.** Those three. Each rule was removed by a temporary switch.
