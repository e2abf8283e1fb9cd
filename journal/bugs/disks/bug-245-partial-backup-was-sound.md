# Bug 245: a backup that lacked most of the history was called sound

**Found by** an independent test of the operator's tools.

**How it showed.** Backups of a witness with a bad block, of an emptied one, and of one without a reach all passed `backup check`. The runbook then has the older backup deleted.

**Cause.** Each signature was checked alone, and nothing checked what was missing.

**Fix.** `backup witness` and `backup check` fail unless the first page is the reach's first, the pages chain, each closes the readings under it, and at most one is overdue. A reach too young for a page passes only if its witness held every outcome from the first epoch on, which a new record says. With `--keys`, a reach without history is named in place of the word "sound". A restore still takes what is there, and warns.

**Tests.** `a_backup_is_sound_only_if_it_is_whole`.

**Cost.** The backup of a reach whose pages are stuck is written, but fails the check. So does an earlier release's backup of a reach without a page. A check holds each page's summary in memory: about 15 MB for a year of a reach.
