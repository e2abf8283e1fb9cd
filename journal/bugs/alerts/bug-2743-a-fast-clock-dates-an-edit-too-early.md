# Bug 2743: a fast clock at the start dates an edit too early

**Found by** an independent test of the dating of edits.

**How it shows.** The relay misses a crest, and the stages are edited afterwards under a right clock. The relay starts with its clock an hour fast, and the witnesses tell it the time at once. A raised stage hides the missed `Major`, and a lowered one gives a false `Major` that is `Actual`. That breaks P131 and P73, and is new since 80cb47d6.

**Cause.** The file's age is measured by the fast clock, and subtracted from the witnesses' time.

**Fix.** An edit applies from its loading again, and [the file's time is no longer used](../../relays/the-date-of-an-edit.md#the-files-time-was-removed).

**Test.** `test_a_fast_clock_hides_no_flood` and `test_a_fast_clock_makes_no_flood`.
