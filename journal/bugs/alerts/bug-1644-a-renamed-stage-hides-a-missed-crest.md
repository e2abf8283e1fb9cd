# Bug 1644: a renamed stage keeps a missed crest from the duty officer

**Found by** an independent test of the second fixes to loggers, fits and notices.

**How it showed.** As in bug 1424, a relay was down during a crest. Its `notify_only` stage was renamed at the same level before it started. It posted nothing of that crest.

**Cause.** `Ladder::applied_to` in `notices/teller.rs` keeps only the stages whose names the former ladder has.

**Fix.** A stage with a new name keeps its place in the former ladder if a stage that has gone had its level. One that gets a new name and a new level at once is a new stage, and causes no notice for the past.

**Test.** `test_a_missed_crest_is_told_though_its_stage_is_renamed`, in `interop/test_renamed_stages.py`. Its control is `test_a_crest_that_a_relay_has_missed_is_told`.
