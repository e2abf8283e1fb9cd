# Bug 605: a backup that ended early was called sound

**Found by** an independent test of the operator's tools.

**How it showed.** A stopped witness's `data/` was put back from an older copy. Its next backup had fewer readings than the last, and passed.

**Cause.** Nothing checked where a history ends.

**Fix.** A backup must reach the pages that the log's newest record names. That record lies beside the identity, and was in the backup already.

**Tests.** `a_backup_that_ends_before_the_logs_newest_pages_is_not_whole`.
