# Bug 2082: a lowered stage hides a major crest that the relay has missed

**Found by** an independent test of the fix of bug 1981.

**How it shows.** A `Flood` warning stands at 4,500 mm, and the relay goes down. The river rises through 5,700 to 7,000 mm, and falls back. `Major` is lowered from 6,000 to 5,500 mm, and the relay starts. The agency never hears of `Major`, though the crest passed both its levels. If the stage is raised to 6,100 mm instead, it is told. The lowest stage is unchanged, so this is not the case that bug 1981 left.

**Cause.** `Thresholds::were_passed_by` judges a change of stage by its first reading alone. That reading, 5,700 mm, lies in `Standing::held_mm`, and the higher ones change no stage.

**Fix.** [Each epoch is judged by the settings of its time](../../relays/settings-in-force.md). The missed crest is told by the former `Major`.

**Test.** `test_a_missed_crest_is_told_though_its_stage_is_lowered`.
