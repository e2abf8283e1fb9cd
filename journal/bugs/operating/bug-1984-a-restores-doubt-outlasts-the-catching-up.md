# Bug 1984: a restore that fails before its first reading leaves its doubt on a sound witness

**Found by** an independent test of the fix for bug 1882.

**How it showed.** A restore on an empty disk failed before it had added a reading. The witness was started, copied the history, and served it. The file `unproved-restore` stayed.
Its backup then warned that `it lacks rosters`, and ended well, and `basin backup check` called it sound. A witness that was restored from it, and started alone, answered 503. So did the first witness, when it started alone. After a whole restore both serve the level.
restore-a-witness.md says that the doubt ends once the others have answered.

**Cause.** `doubt_its_rosters` in `archive/src/kept_rosters.rs` does nothing for an archive without readings, and `trust_its_rosters` deletes the file only if there was a doubt. By the code, the next start among peers deletes it.

**Fix.** A server that starts without a reading deletes the file.

**Still open.** `basin backup check` does not say that a backup lacks rosters.

**Test.** `test_a_restore_that_added_no_reading_leaves_no_doubt` in `interop/test_lost_rosters.py`.
