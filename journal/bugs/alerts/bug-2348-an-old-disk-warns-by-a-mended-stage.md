# Bug 2348: a relay with an old disk warns the agency by a stage that was mended since

**Found by** an independent test of the notices.

**How it shows.** A relay's directory is backed up while `Major` is 2,000 mm. The stage is mended to 6,000 mm, and the river goes to 2,500 mm. The backup is put back, beside the present settings. The agency gets a `Major` that is `Actual` and not superseded, and no all clear. That breaks P11 and P12. For a public stage it is new since 43e9945a. A `notify_only` stage did it before too.

**Cause.** The old ledger lacks the later edition, so the relay takes all the time since the backup for an absence under the old one.

**Fix.** After an absence, an edit applies from the last change of its file, but from no earlier than the newest reading that the relay held at its start. See [the date of an edit](../../relays/the-date-of-an-edit.md).

**Left.** If the present settings are copied in after the restore, or were edited twice since the backup, the disk is that of a relay which was down until the edit. No rule can tell the two apart, and the second must tell of its flood.

**Tests.** `test_an_old_disk_warns_by_no_stage_that_was_mended_since` and `after_an_absence_an_edit_applies_from_the_change_of_its_file`. `known_issue_an_old_disk_with_a_new_copy_of_the_settings_warns_by_no_former_stage` is expected to fail.
