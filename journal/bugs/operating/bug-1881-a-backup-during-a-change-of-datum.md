# Bug 1881: a backup that is made while the datum changes gives new levels the old datum

**Found by** an independent test of the fix for bug 1620.

**How it showed.** `basin backup witness` was paused before it read the newest readings, and the datum changed meanwhile. The backup ended well. A witness that was restored from it, and started alone, served 303,000 mm on the old datum, on which the river stood at 3,000 mm. That breaks P121.
If the datum changes before the backup, the answer is right.

**Cause.** `make` in `operate/backup/history.rs` reads the rosters and the proof of the key first, and the readings last. Nothing in the backup then shows that a roster is lacking.

**Fix.** The backup reads the rosters again after the readings, and adds them if there are more. A restore that ends before them is in doubt, by the fix of bug 1882.
To stop at the newest reading from before the rosters were read would also do, but the pages would need the same cut.
A witness that knows that it may lack rosters now says so in a record of its backup, `LacksRosters`. It used to leave its rosters out and rely on its proof of the key, which may be older than the readings.

**Test.** `test_a_backup_has_a_datum_that_changes_meanwhile` and `test_a_backup_of_a_doubted_history_is_doubted`, in `interop/test_backups_without_a_datum.py`.
