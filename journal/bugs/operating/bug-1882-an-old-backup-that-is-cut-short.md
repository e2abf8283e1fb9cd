# Bug 1882: an old backup that is restored in part is trusted without rosters

**Found by** an independent test of the fix for bug 1620.

**How it showed.** A backup by commit 5bd9af3 was cut short, by 1 to 1,000 bytes. The restore failed, and said that all that it had added was genuine. Started alone, the witness served a level on NAVD88 with no datum. That breaks P121 and D8. After the whole backup it answers 503.

**Cause.** The doubt rests on the restored proof of the key. `restore` in `operate/backup/history.rs` writes that only once every reach has been read, but adds readings as it goes. By the code, an interrupted restore does the same.

**Fix.** A restore writes the file `unproved-restore` into a reach's archive before it adds anything, and deletes it once that reach's last record and proof are saved. A witness that starts with the file serves no level until its peers have answered.
A whole backup that ends earlier does not lift the doubt, and its proof does not replace one of a later roster: an older backup is what an operator tries next.
To check the whole file before adding anything was rejected. It does not cover an interrupted restore, and a cut backup may be the only copy left.

**Cost.** After a failed restore a lone witness refuses levels, even if the backup had given its rosters.

**Test.** `test_an_old_backup_that_is_cut_short_is_doubted` in `interop/test_backups_without_a_datum.py`, and `a_restore_that_ends_early_is_in_doubt_until_one_as_new_is_whole` in `operate/backup/history/tests.rs`.
