# Bug 1984: a restore that fails before its first reading leaves its doubt on a sound witness

**Found by** an independent test of the fix for bug 1882.

**How it showed.** A restore on an empty disk failed before it had added a reading. The witness was started, copied the history, and served it. The file `unproved-restore` stayed.
Its backup then warned that `it lacks rosters`, and ended well, and `basin backup check` called it sound. A witness that was restored from it, and started alone, answered 503. So did the first witness, when it started alone. After a whole restore both serve the level.
restore-a-witness.md says that the doubt ends once the others have answered.

**Cause.** `doubt_its_rosters` in `archive/src/kept_rosters.rs` does nothing for an archive without readings, and `trust_its_rosters` deletes the file only if there was a doubt. By the code, the next start among peers deletes it.

**Fix.** Open. Delete the file at the start if the archive has no reading. Have `basin backup check` name a backup that lacks rosters.

**Test.** None. Cut a backup to 300 bytes, restore it, start the witness among its peers, and back it up.
