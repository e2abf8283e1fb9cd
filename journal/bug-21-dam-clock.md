# Bug 21: a dam after a step of a clock

**Found by** the reviews of the last release.

**How it showed.** A dam that started an hour ahead refused every reading for that hour. A step back made an expired level good again. And behind a relay whose clock had leapt, a dam read
through an hour of `unknown` while true readings waited.

**Cause.** The dam kept its start and a reading's expiry by the wall clock alone, and followed a stream wherever it went.

**Fix.** The start is reckoned again each second by the monotonic clock. A reading expires by whichever clock gets there first, and stays expired. A dam leaves a stream that is two periods ahead of it,
and such a stream no longer runs ahead (bug 40).

**Tests.** The dam's two in `interop/test_clock_steps.py`, and `a_clock_that_is_set_back_gives_a_reading_no_longer_life` in `dam/src/guard/tests.rs`.

**Cost.** None.

**Left.** The monotonic clock is read once a second, so a step back can add up to a second to a reading's life. While a dam's clock is behind, it can be fed old readings.

**Found later,** by the promise check: the age register was off by each step of the clock. After a step back, an old level looked new. The age now goes by whichever clock makes it greater,
at no cost, and to within the second above. Test: `a_clock_that_is_set_back_makes_no_level_younger` in `dam/src/registers.rs`.

After a step ahead it is still too high. A machine that has slept sees the same step, since its monotonic clock stood still, and there the level is that old. Too old is the safe side.
`a_clock_that_is_set_ahead_makes_no_level_older` is expected to fail. Nor can a dam whose clock is behind tell how long a reading took to come ([bug 81](bug-81-dam-clock-set-back.md)).

The promise check then found that a fast clock's error stays in the age, and in the expiry, of a reading that came while it was wrong. That errs towards `missed`, and ends with the next reading. This case has no test of its own yet.
