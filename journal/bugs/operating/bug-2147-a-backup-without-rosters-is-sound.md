# Bug 2147: `backup check` called a backup without rosters sound

**Found by** an earlier test, and listed as a known issue.

**How it showed.** The witness that was restored from it served no level until a peer answered.

**Cause.** The backup recorded the lack, and the check did not look.

**Fix.** The check fails, and names the reaches.

**Tests.** `a_backup_that_lacks_rosters_is_not_sound`.
