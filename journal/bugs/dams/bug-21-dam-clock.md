# Bug 21: a dam after a step of a clock

**Found by** the reviews of the last release.

**How it showed.** A dam that started an hour ahead refused every reading for that hour. A step back made an expired level good again. And behind a relay whose clock had leapt, a dam read
through an hour of `unknown` while true readings waited.

**Cause.** The dam kept its start and a reading's expiry by the wall clock alone, and followed a stream wherever it went.

**Fix.** The start is reckoned again each second by the monotonic clock. A reading expires by whichever clock gets there first, and stays expired. A dam leaves a stream that is two periods ahead of it,
and such a stream no longer runs ahead (bug 40).

**Tests.** The dam's two in `interop/test_clock_steps.py`, and `a_clock_that_is_set_back_gives_a_reading_no_longer_life` in `dam/src/guard/tests.rs`.

**Cost.** None.

**Left.** While a dam's clock is behind, it can be fed old readings, if no source brings new ones (see below).

**Found later,** by the promise check: the age register was off by each step of the clock, so after a step back an old level looked new. A first fix took the greater of the two clocks' ages.
The check then found that this kept a fast clock's error in the age, and in the expiry, after the clock had been set right, until the next reading.

**Fix.** One rule now gives both age and quality. The wall clock is believed, unless it is proved to be behind: no reading comes before it is measured, and the monotonic clock carries the promptest of the last 16 periods forward.
Then the dam goes by that proof, or by the monotonic clock since the reading came, whichever makes it older. Both clocks are read at each question, and no longer once a second.

**Tests.** In `dam/src/registers.rs`: `a_clock_that_is_set_back_makes_no_level_younger`, `a_clock_that_was_ahead_leaves_no_error_…` with the two after it, `a_clock_that_was_behind_leaves_no_error_…`, `a_reading_that_comes_late_after_a_step_back_…` and `a_step_back_is_not_taken_for_a_correction_…`.

**Cost.** A step back that is less than the promptest of those readings took to come passes for a correction. It takes that much off the age, as a clock that was behind from the start always did.

**Found later,** by a reader of the argument below, which takes every source to be slow. With its clock an hour behind, a dam refused an honest source's readings as early, and called a liar's good that were an hour old.

**Fix.** A genuine reading that is refused as early proves the time, like one that is taken. Tests: `one_honest_source_keeps_old_readings_from_a_dam_whose_clock_is_behind` and `a_reading_that_was_signed_too_soon_…` in `dam/src/guard/tests.rs`.

**Cost.** If a reach ever signed for the future, that reading would make the next 16 periods' levels `missed`. The proof lasts no longer: if every clock was ahead and has been set back, true readings look just like old ones.

**Found later,** by a tester of the fixes: that lapse was itself a wrong answer. With its clock 90 s behind and its honest source away for 16 periods, a dam called a replay good that was 90 s old.

**Fix.** The best proof is kept. After 16 periods it fades by 0.2 % of the time since, for the monotonic clock may drift. That clock is now the raw one, so that a wall clock that is slewed right catches up with the proof.
Test: `replays_do_not_undo_the_proof_that_the_clock_is_behind`.

**Cost.** This replaces the cost above. A reading that a broken reach has signed for the future makes levels `missed` for 500 times its lead, or until a restart after which nobody replays it.
So it is if the reach's clocks and the dam's were all ahead. A dam cannot tell these from the replay, and takes the safe side. The test of that cost now expects the longer time.
Once the proof has faded, or if there never was one, replays pass: `a_clock_that_is_behind_lets_no_replay_pass_…` is expected to fail.

**Found later,** by a tester of the fixes: that cost needed no liar. One clock for the reach and the dam was 6 s ahead and was set right, and the dam was blind for about 40 minutes.
A raw clock that ran over 0.2 % fast blinded it for good.

**Fix.** Only a reading that is refused as early gives the lasting proof. One that is taken agreed with the clock, and proves the time for 16 periods, as at first.
So does one that may have been on its way at the step: it is at most two epochs after the one held, and not early by the clock as it was then.
Tests: `a_clock_that_was_ahead_with_the_reachs_…`, and `readings_that_go_on_after_a_step_back_…` for what must not change.

**Cost.** Replays pass after 16 periods without an honest source if the clock is behind by too little to make a reading early, or if no honest reading but those two has come since it was set back.

**Open.** A reach that was ahead of the dam still blinds it for 500 times the lead. The dam sees just what it sees in `replays_do_not_undo_…`, so no rule passes both that and
`a_reading_that_was_signed_too_soon_spoils_the_others_for_a_while_only`. That is back with its first limit, and is expected to fail.

**Left: while the clock is wrong, and no fix exists.** A dam has two clocks and the readings, and its sources may hold those back. After a step ahead it sees just what a dam sees whose slow clock has been set right,
or whose machine has slept, and there the level is that old. Too old is the safe side (`a_clock_that_is_set_ahead_makes_no_level_older`).
With its clock 3 s behind and readings that take 4 s, it sees just what a right clock shows of readings that take 1 s (`a_clock_that_is_behind_makes_no_level_younger`). Both are expected to fail.
