# Bug 1424: an edit keeps a missed crest from the duty officer

**Found by** an independent test of the fixes to warnings and gauges.

**How it showed.** A relay was down during a crest, and `hysteresis_mm` was changed from 100 to 90 before it started. It posted nothing, though the stage's level was the same. Before the fix of bug 1122 it posted both notices of the stage. The public alerts of that crest are posted by neither.

**Cause.** `Teller::new` in `notices/teller.rs` starts all stages from the newest reading if any part of the ladder differs.

**Fix.** The ledger keeps the former ladder, which judges the readings from its last notice until the change. A time for each stage was rejected, since a new hysteresis would then judge the past anew.

**Test.** `test_a_missed_crest_is_told_though_the_hysteresis_has_changed`, in `interop/test_changes_while_down.py`.
