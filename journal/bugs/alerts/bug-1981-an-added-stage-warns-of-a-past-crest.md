# Bug 1981: an added public stage raises an alert for a crest that the relay had watched

**Found by** an independent test of the fix for bug 1883.

**How it showed.** Under a standing warning the river rose to 5,500 mm and fell to 4,500 mm. A public stage was then added at 5,000 mm, and the relay restarted. The agency got an alert of that stage for the past crest, with `Leave now.` and marked `superseded`. Before that fix it got only the standing warning again.
residents.md says that new stages raise no alert for the past, except of a flood that the relay has missed.

**Cause.** `Given::configure` in `alerts/given.rs` takes all that follows the last alert's reading for untold. The former settings had judged those readings, and had nothing to say. By the code, that reaches back to the warning's last renewal.

**Fix.** At an edit, `Thresholds` notes the levels between which the standing warning held by the former stages. A change of stage between those levels, from before the edit, is not due, since the former settings would have said nothing. To begin the untold time at the newest judged reading would take a save for each reading, since the state is saved only with an alert.

**Left.** A later, missed flood passes for part of the standing one if the lowest stage was also lowered, and the river rose slowly to a crest between those levels. That ended when [this fix was replaced](../../relays/settings-in-force.md).

**Test.** `test_an_added_stage_raises_no_alert_for_a_watched_crest` in `interop/test_edits_during_a_flood.py`.
