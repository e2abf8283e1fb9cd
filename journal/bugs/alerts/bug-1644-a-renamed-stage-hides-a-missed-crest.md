# Bug 1644: a renamed stage keeps a missed crest from the duty officer

**Found by** an independent test of the second fixes to loggers, fits and notices.

**How it showed.** As in bug 1424, a relay was down during a crest. Its `notify_only` stage was renamed at the same level before it started. It posted nothing of that crest.

**Cause.** `Ladder::applied_to` in `notices/teller.rs` keeps only the stages whose names the former ladder has.

**Fix.** Open. Try matching a stage by its level where its name is new.

**Test.** `test_known_issue_a_missed_crest_is_told_though_its_stage_is_renamed`, in `interop/test_renamed_stages.py`. Its control is `test_a_crest_that_a_relay_has_missed_is_told`.
