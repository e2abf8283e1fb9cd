# Bug 1406: a backup lacked the rosters beside the history

**Found by** an independent test of the fixes for failed reads and lost rosters.

**How it showed.** A witness that had only the charter was restored, and served the datum. Its own backup then passed `basin backup check`, but the witness that was restored from it served the levels with no datum. That breaks P121.

**Cause.** `make` in `crates/basin/src/operate/backup/history.rs` reads only the rosters beside the charter and the pin. So does `Opening::open`, so the machine never puts the restored ones beside the pin.

**Fix.** Open. Read those beside the history in both places.

**Test.** `test_known_issue_a_backup_has_the_rosters_that_lie_beside_the_history` in `interop/test_lost_rosters.py`.
