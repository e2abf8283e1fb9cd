# Bug 1924: after a change of datum, lowered stages cause notices for the past (open)

**Found by** an independent test of the fix of bug 1853.

**How it shows.** The river crests below every stage, and falls. The operator lowers the stages, which rightly causes no notice. The datum then changes, and the agency is told of a flood at that crest, and of its all clear.

**Cause.** `Watcher::earlier` holds the old readings against the old datum's present stages. Its alerts do not pass `was_ever_due`, as the others do.

**A fix to try.** Keep the time from which the old datum's stages held, and leave out earlier alerts.

**Test.** `test_known_issue_a_new_datum_causes_no_notice_for_the_past`.
