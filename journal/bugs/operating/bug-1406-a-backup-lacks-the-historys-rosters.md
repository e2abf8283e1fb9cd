# Bug 1406: a backup lacked the rosters beside the history

**Found by** an independent test of the fixes for failed reads and lost rosters.

**How it showed.** A witness that had only the charter was restored, and served the datum. Its own backup then passed `basin backup check`, but the witness that was restored from it served the levels with no datum. That breaks P121.

**Cause.** `make` in `crates/basin/src/operate/backup/history.rs` read only the rosters beside the charter and the pin. So did `Opening::open`, so the machine never put the restored ones beside the pin.

**Fix.** The backup and the machine read both copies, through `crates/node/src/saved_rosters.rs`. A witness that knows it lacks rosters warns and backs up none, so that the restored one doubts too.

**Test.** `test_a_backup_has_the_rosters_that_lie_beside_the_history` in `interop/test_lost_rosters.py`.
