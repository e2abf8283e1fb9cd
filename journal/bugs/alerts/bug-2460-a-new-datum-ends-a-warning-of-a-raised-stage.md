# Bug 2460: a new datum ends the warning of a raised stage

**Found by** an independent test of the fixes of warnings after edits.

**How it shows.** The river stands at 6,500 mm under a `Major` warning. That stage is raised from 6,000 to 7,000 mm, and the warning rightly stands. The reach then gets a new datum, and the relay gives an all clear, though the river has not moved. That is so in the feed, and for a missed warning that only the agency has had. residents.md says that a mistyped stage ends no real warning, and that a standing warning carries on across a change of datum.

**Cause.** `outranks` in `alerts/given.rs` and `Warning::stands` in `notices/former.rs` both drop a warning whose reading is from before `datum_from`.

**Fix.** None yet. To try: carry the raised stage to the new datum, as `Turn::on` does for the duty officer. Or leave such a warning to expire, with no all clear before.

**Test.** `test_known_issue_a_new_datum_ends_no_warning_of_a_raised_stage` and `test_known_issue_a_new_datum_ends_no_missed_warning`, expected to fail.
