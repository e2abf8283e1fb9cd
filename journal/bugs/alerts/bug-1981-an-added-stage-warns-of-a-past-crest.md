# Bug 1981: an added public stage raises an alert for a crest that the relay had watched

**Found by** an independent test of the fix for bug 1883.

**How it showed.** Under a standing warning the river rose to 5,500 mm and fell to 4,500 mm. A public stage was then added at 5,000 mm, and the relay restarted. The agency got an alert of that stage for the past crest, with `Leave now.` and marked `superseded`. Before that fix it got only the standing warning again.
residents.md says that new stages raise no alert for the past, except of a flood that the relay has missed.

**Cause.** `Given::configure` in `alerts/given.rs` takes all that follows the last alert's reading for untold. The former settings had judged those readings, and had nothing to say. By the code, that reaches back to the warning's last renewal.

**Fix.** Open. Begin the untold time after the newest reading that the former settings judged without a gap.

**Test.** `test_known_issue_an_added_stage_raises_no_alert_for_a_watched_crest` in `interop/test_edits_during_a_flood.py`.
