# Bug 1924: after a change of datum, lowered stages cause notices for the past

**Found by** an independent test of the fix of bug 1853.

**How it shows.** The river crests below every stage, and falls. The operator lowers the stages, which rightly causes no notice. The datum then changes, and the agency is told of a flood at that crest, and of its all clear.

**Cause.** `Watcher::earlier` holds the old readings against the old datum's present stages. Its alerts do not pass `was_ever_due`, as the others do.

**Fix.** `Thresholds` keeps the lowest stages of earlier datums, instead of dropping them at the change. A flood on an earlier datum is told only if the stages of its time would have warned of it. The rule that the rest of a due flood is due too is shared with the present datum.

**Test.** `test_a_new_datum_causes_no_notice_for_the_past`.
