# Bug 1884: a name that moves to a lower stage keeps a missed crest from the duty officer

**Found by** an independent test of the fix for bug 1644.

**How it showed.** Two `notify_only` stages kept their levels while the relay was down. The lower took the name of the higher, which got a new one. A crest between the two was never told, though it is above a stage of both ladders. With two new names it is told.

**Cause.** `Ladder::applied_to` in `notices/teller.rs` matches by name first. So the lower stage is judged at the higher's level, and the former ladder loses its lower level.

**Fix.** `Ladder::successors` matches the stages by level first and by name first, and takes the match that keeps the most and the lowest former levels. By level alone, a ladder whose stages are each raised to the next one's level would lose its lowest.
What was told of a stage is forgotten if another takes its name (bug 1980).

**Test.** `test_a_missed_crest_is_told_though_a_name_moves_down_a_stage` in `interop/test_missed_floods_and_new_settings.py`.
