# Bug 1883: an edit of the settings keeps a missed public flood from the agency

**Found by** an independent test of the fix for bug 1644.

**How it showed.** A relay was down during a flood. Before it started, a public stage was renamed. It posted no alert of that flood. Nor did it after a new `title`, a new `instruction`, or an added stage above the crest. With the file unchanged it posts the alert and the all clear.
notify-the-agency.md says that it posts the changes of stage that it has missed, and judges them by the former levels.

**Cause.** `Given::configure` in `residents/src/alerts/given.rs` takes any new digest of the settings for new stages, which raise no alert for the past. Only the duty officer's stages have a former ladder.

**Fix.** The feed's saved state keeps the lowest public stage of each time (`alerts/thresholds.rs`). A warning from before an edit is still due if it is later than all that the former settings told, and its stage or its reading is at or above the lowest stage of its time. So is the rest of that flood.
To keep the date while the levels stay the same would have left out an added or a moved stage.

**Left open then.** The alerts are derived by the new stages only. So a flood stays untold if the lowest stage was raised above its crest, or was lowered and the river rose slowly and reached no other stage: `known_issue_a_missed_flood_is_told_though_the_lowest_public_stage_is_moved`. A cure needs a second walk by the former settings, which [has since replaced this fix](../../relays/settings-in-force.md).

**Test.** `test_a_missed_public_flood_is_told_though_its_stage_is_renamed` in `interop/test_missed_floods_and_new_settings.py`, and `residents/src/alerts/tests/edits.rs`.
