# Bug 2742: a switched directory of settings judges the past

**Found by** an independent test of the dating of edits.

**How it shows.** `residents.toml` lies behind a link `current`. The relay misses a crest, and the operator then points the link at another directory, as a rollback does. A raised stage hides the missed `Major`, and a lowered one gives a false `Major` that is `Actual`. With a copy of the same text, neither happens. That breaks P131, and is new since 80cb47d6. The design names a like cost for a changed `residents` key, but the runbook does not.

**Cause.** `time_since_a_change` sees the file and a link to it, but no link or directory on the way.

**Fix.** An edit applies from its loading again, and [the file's time is no longer used](../../relays/the-date-of-an-edit.md#the-files-time-was-removed).

**Test.** `test_a_switched_directory_hides_no_flood` and `test_a_switched_directory_makes_no_flood`.
