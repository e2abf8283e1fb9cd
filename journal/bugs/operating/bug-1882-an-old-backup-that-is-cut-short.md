# Bug 1882: an old backup that is restored in part is trusted without rosters

**Found by** an independent test of the fix for bug 1620.

**How it showed.** A backup by commit 5bd9af3 was cut short, by 1 to 1,000 bytes. The restore failed, and said that all that it had added was genuine. Started alone, the witness served a level on NAVD88 with no datum. That breaks P121 and D8. After the whole backup it answers 503.

**Cause.** The doubt rests on the restored proof of the key. `restore` in `operate/backup/history.rs` writes that only once every reach has been read, but adds readings as it goes. By the code, an interrupted restore does the same.

**Fix.** Open. Mark the archive as in doubt before the first reading is added, unless the backup has given its rosters.

**Test.** `test_known_issue_an_old_backup_that_is_cut_short_is_doubted` in `interop/test_backups_without_a_datum.py`.
