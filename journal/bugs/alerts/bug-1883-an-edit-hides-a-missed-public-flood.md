# Bug 1883: an edit of the settings keeps a missed public flood from the agency

**Found by** an independent test of the fix for bug 1644.

**How it showed.** A relay was down during a flood. Before it started, a public stage was renamed. It posted no alert of that flood. Nor did it after a new `title`, a new `instruction`, or an added stage above the crest. With the file unchanged it posts the alert and the all clear.
notify-the-agency.md says that it posts the changes of stage that it has missed, and judges them by the former levels.

**Cause.** `Given::configure` in `residents/src/alerts/given.rs` takes any new digest of the settings for new stages, which raise no alert for the past. Only the duty officer's stages have a former ladder.

**Fix.** Open. Give the public stages a former ladder too, or at least keep the date while their levels stay the same.

**Test.** `test_known_issue_a_missed_public_flood_is_told_though_its_stage_is_renamed` in `interop/test_missed_floods_and_new_settings.py`.
