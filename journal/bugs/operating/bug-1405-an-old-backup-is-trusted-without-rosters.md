# Bug 1405: a backup of the last release was trusted without its rosters

**Found by** an independent test of the fixes for failed reads and lost rosters.

**How it showed.** A backup by commit 5bd9af3 was restored at a witness that had only the charter. Alone, it served levels on NAVD88 with no datum. That breaks P121 and D8.
Also, that commit calls a new backup "damaged after byte 122", since its header has not changed.

**Cause.** The restore pins the key, and makes an archive without the mark `format-11`. A pin beside such an archive counted as proof that no roster is lacking.

**Fix.** The start compares its newest generation with that of the backup's proof of the key, as in bug 1404. Marking every restore without rosters as lost was rejected: a reach that was never amended would then be withheld for nothing.

**Test.** `test_a_backup_of_the_last_release_gives_no_level_without_its_datum` in `interop/test_lost_rosters.py`.
