# Bug 1085: a history without its rosters was served without its datum

**Found by** an independent check of the promises, and an independent test of failed reads.

**How it showed.** A relay whose `pin_dir` was emptied or unreadable gave 101,000 mm with no datum, for a level on NAVD88. So did a witness that was restored from a backup.

**Cause.** The rosters lay only beside the pinned key, and a missing file meant that there were none.

**Fix.** They also lie beside the history, and in backups. A server that lacks that file serves no level until it has heard from its peers. [The design](../../disks/an-error-is-not-an-absence.md) has more.

**Tests.** `a_relay_that_has_lost_its_rosters_serves_no_reading_without_its_datum`, `a_history_that_has_lost_every_roster_is_served_only_once_they_are_back` and `a_backup_brings_the_rosters_of_its_history`.

**Cost.** Two small files in each archive. Earlier releases cannot read the backup of a reach that has amendments. A backup of an earlier release has no rosters, so the witness needs those beside its charter.
