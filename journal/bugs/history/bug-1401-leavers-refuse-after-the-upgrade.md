# Bug 1401: after the upgrade, a node that had left refused its history

**Found by** an independent test of the fixes for failed reads and lost rosters.

**How it showed.** A station and a witness left under commit 5bd9af3. Started alone by the new program, each answered 503, "this server has lost its rosters", though no file was lost. The old program served that history.
Beside live witnesses they served it, and at the next start alone they refused again. The rosters beside the history brought this bug.

**Cause.** A leaver calls `add_saved_rosters` twice: as a node, and in `Reach::over`. The first call writes the mark `format-11`, and nothing writes `rosters`. So the second finds them lost. Nor are they saved when the doubt ends.

**Fix.** Open. Write the mark only once `rosters` is durable, and save the rosters in `trust_its_rosters`.

**Test.** `test_known_issue_a_station_that_has_left_serves_its_history_after_the_upgrade` in `interop/test_lost_rosters.py`.
