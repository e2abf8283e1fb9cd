# Bug 1881: a backup that is made while the datum changes gives new levels the old datum

**Found by** an independent test of the fix for bug 1620.

**How it showed.** `basin backup witness` was paused before it read the newest readings, and the datum changed meanwhile. The backup ended well. A witness that was restored from it, and started alone, served 303,000 mm on the old datum, on which the river stood at 3,000 mm. That breaks P121.
If the datum changes before the backup, the answer is right.

**Cause.** `make` in `operate/backup/history.rs` reads the rosters and the proof of the key first, and the readings last. Nothing in the backup then shows that a roster is lacking.

**Fix.** Open. Copy no reading newer than the newest that was on the disk before the rosters were read.

**Test.** `test_known_issue_a_backup_has_a_datum_that_changes_meanwhile` in `interop/test_backups_without_a_datum.py`.
