# Bug 2462: a slow clock lets the feed judge the past by a lowered stage

**Found by** an independent test of the fixes of warnings after edits.

**How it shows.** A relay misses a crest of 5,500 mm, and the river falls to 4,950 mm. `Major` is lowered from 6,000 to 5,000 mm. The relay starts with its clock an hour slow, and the clock is set right 8 s later. It then issues `Major`, which no reading has reached since the edit. With a right clock it issues only `Flood`. A flood that was wholly in the past is issued and ended in the same way.

**Cause.** `Watcher::confirm_the_start` dates only the editions of the notices anew. `Given::configure` has a date of its own, which stays that of the slow clock.

**Fix.** None yet. To try: let `confirm_the_start` move the date in `Given` too, also without `[notify]`.

**Test.** `test_known_issue_a_slow_clock_lowers_no_stage_in_the_past`, expected to fail.
