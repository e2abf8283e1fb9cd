# Bug 1620: an old backup is trusted without rosters if the witness has started once

**Found by** an independent test of the fixes to receipts, rosters and backups.

**How it showed.** A witness that had only the charter started on an empty disk, and was stopped. A backup by commit 5bd9af3 was then restored. Alone, the witness served a level on NAVD88 with no datum. That breaks P121 and D8.
Without that first start it answers 503, since the fix of bug 1405.

**Cause.** The first start writes a sound file `rosters` with no amendment. `add_saved_rosters` in `crates/node/src/saved_rosters.rs` compares the backup's proof of the key with its rosters only if there is no such file.

**Fix.** Every start compares the restored proof's generation with its newest roster, whatever file of rosters it finds. A witness's own older proof no longer hides the restored one, in a start or in a backup.
To compare in both arms was rejected: every ordinary start would then read the spare copy of the log, and a relay its voucher, for no gain.

**Test.** `test_an_old_backup_is_doubted_after_a_start_on_an_empty_disk` in `interop/test_datums_after_a_fix.py`.
