# Bug 2348: a relay with an old disk warns the agency by a stage that was mended since

**Found by** an independent test of the notices.

**How it shows.** A relay's directory is backed up while `Major` is 2,000 mm. The stage is mended to 6,000 mm, and the river goes to 2,500 mm. The backup is put back, beside the present settings. The agency gets a `Major` that is `Actual` and not superseded, and no all clear. That breaks P11 and P12. For a public stage it is new since 43e9945a. A `notify_only` stage did it before too.

**Cause.** The old ledger lacks the later edition, so the relay takes all the time since the backup for an absence under the old one.

**Fix.** Open. Dating an edit by its file [was built and removed](../../relays/the-date-of-an-edit.md#the-files-time-was-removed). The old disk is byte for byte that of a relay which was down until the edit, and that relay must tell of its flood.

**Test.** `test_known_issue_an_old_disk_warns_by_no_stage_that_was_mended_since`, expected to fail.
