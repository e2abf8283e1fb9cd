# Bug 1402: a failed first start after the upgrade passed for a loss of the rosters

**Found by** an independent test of the fixes for failed reads and lost rosters.

**How it showed.** A station or witness of data format 10 failed its first start, since it could not read its state, mark, parts or log. Once that was mended, it answered 503 for its history while it was alone.
A real power cut 12 to 20 ms into the first start did the same. The rosters beside the history brought this bug.

**Cause.** `Archive::kept_rosters` wrote the mark `format-11` before anything had written `rosters`.

**Fix.** That of bug 1401.

**Test.** `test_a_failed_first_start_after_the_upgrade_loses_no_rosters` in `interop/test_lost_rosters.py`.
