# Bug 1401: after the upgrade, a node that had left refused its history

**Found by** an independent test of the fixes for failed reads and lost rosters.

**How it showed.** A station and a witness left under commit 5bd9af3. Started alone by the new program, each answered 503, "this server has lost its rosters", though no file was lost. The old program served that history.
Beside live witnesses they served it, and at the next start alone they refused again. The rosters beside the history brought this bug.

**Cause.** A leaver called `add_saved_rosters` twice: as a node, and in `Reach::over`. The first call wrote the mark `format-11`, and nothing wrote `rosters`. So the second found them lost. Nor were they saved when the doubt ended.

**Fix.** The mark is written only once `rosters` is durable, or known to be lacking. The rosters are saved as soon as a doubt ends.

**Test.** `test_a_station_that_has_left_serves_its_history_after_the_upgrade` in `interop/test_lost_rosters.py`.
