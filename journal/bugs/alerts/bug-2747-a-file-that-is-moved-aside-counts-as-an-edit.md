# Bug 2747: settings that are moved aside for a restore count as an edit

**Found by** an independent test of the fix of bug 2348.

**How it shows.** residents.md puts `residents.toml` in the relay's directory, and the runbook says to leave it in place when that directory is put back. An operator who moves it aside and back, or runs `chmod` on it, still gets the false `Major` of bug 2348. The test of that bug keeps the file outside the directory.

**Cause.** A rename and a change of mode set the inode's time of change.

**Fix.** The fix that this got round has been removed, so it is [bug 2348](bug-2348-an-old-disk-warns-by-a-mended-stage.md) again.

**Test.** That bug's.
