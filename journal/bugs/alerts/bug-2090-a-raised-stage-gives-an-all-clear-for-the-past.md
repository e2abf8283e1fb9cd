# Bug 2090: a raised lowest stage gives an alert and an all clear for the past

**Found by** an independent test of the fix of bug 1981.

**How it shows.** A warning stands from 4,000 mm, and the relay watches the river go to 5,500, 4,500 and 5,500 mm. The stage is raised to 5,000 mm. Beside the repeated warning, the agency gets an alert and an all clear for the past, both marked `superseded`. residents.md allows that only for a flood that the relay has missed.

**Cause.** By the new stage the first crest begins a flood, and `Thresholds::were_passed_by` exempts such an alert from `Standing`.

**Fix.** [Each epoch is judged by the settings of its time](../../relays/settings-in-force.md). What the new stage makes of earlier readings is never posted.

**Test.** `test_a_raised_stage_gives_no_all_clear_for_the_past`.
