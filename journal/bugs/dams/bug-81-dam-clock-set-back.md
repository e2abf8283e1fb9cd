# Bug 81: a dam's clock that was set back kept the next level good for longer

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** The clock was set back 4 s, one more reading came, and the source was lost. The level was good until it was 14 s old, and not 10.
By reading, a step back that was undone also let an old conflict raise a cleared alarm again.

**Cause.** The monotonic limit was reckoned from the wall clock at the reading's arrival. And the start was dated by the earliest time that the clock had ever implied.

**Fix.** No reading is good for more than two periods after it came. The start is dated by the clock as it is now.

**Test.** `nor_does_it_give_the_next_reading_a_longer_one` and `a_step_back_that_was_undone_…` in `crates/dam/src/guard/tests.rs`.

**Cost.** None.

**Left.** While its clock is behind, a dam cannot tell how long a reading took to come, so that time is added. The guide asks for a disciplined clock.
