# Bug 2462: a slow clock lets the feed judge the past by a lowered stage

**Found by** an independent test of the fixes of warnings after edits.

**How it shows.** A relay misses a crest of 5,500 mm, and the river falls to 4,950 mm. `Major` is lowered from 6,000 to 5,000 mm. The relay starts with its clock an hour slow, and the clock is set right 8 s later. It then issues `Major`, which no reading has reached since the edit. With a right clock it issues only `Flood`. A flood that was wholly in the past is issued and ended in the same way.

**Cause.** `Watcher::confirm_the_start` dates only the editions of the notices anew. `Given::configure` has a date of its own, which stays that of the slow clock.

**Fix.** The feed and the notices date an edit by [one rule](../../relays/the-date-of-an-edit.md), with or without `[notify]`. The doubt about the date is saved, so a restart before the witnesses answer no longer keeps the slow date. A slow clock at a later start no longer pulls a confirmed date back.

**Tests.** `test_a_slow_clock_lowers_no_stage_in_the_past`, `a_slow_clock_at_a_later_start_moves_no_edit`, and `each_epoch_is_told_by_the_settings_of_its_time_whatever_is_edited`, which now draws slow clocks.
