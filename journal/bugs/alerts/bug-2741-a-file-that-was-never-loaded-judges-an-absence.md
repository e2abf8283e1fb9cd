# Bug 2741: a file that was never loaded judges a whole absence

**Found by** an independent test of the dating of edits.

**How it shows.** The operator saves `status = "Exercise"` for later, and does not reload. The relay runs on, then crashes, and a real flood comes. After its start the agency gets `Major` only as an exercise. A prepared lower stage gives a false `Major` that is `Actual`. The runbook says that each reading is judged by the settings that the relay had loaded last, and excepts only an edit that is made while it is down. That breaks P131 and P11, and is new since 80cb47d6.

**Cause.** `Loading::new` moves a change from before the newest held reading up to that reading. But such a change shows that the relay ran on without loading the file.

**Fix.** An edit applies from its loading again, and [the file's time is no longer used](../../relays/the-date-of-an-edit.md#the-files-time-was-removed).

**Test.** `test_nor_does_it_after_a_crash` in `test_edits_that_are_dated_too_early.py`.
