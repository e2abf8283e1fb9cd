# Bug 2463: an edit in an outage of the witnesses tells of no stage

**Found by** an independent test of the fixes of warnings after edits.

**How it shows.** The relay runs throughout. The river is at 5,500 mm when the witnesses go down. The duty officer's stage is then lowered from 6,000 to 5,000 mm, and the relay posts nothing. It posts the stage if the stations are down instead. The runbook says that an edit begins with the level at that moment.

**Cause.** `Watcher::judge` holds the opening back while epochs before the edit are lacking. That is meant for a relay that was away, and also catches one that saw the reach fall silent.

**Fix.** None yet. To try: hold the opening back only if the relay was down during those epochs. A relay that is merely cut off would then tell of an old level, so waiting may be the better choice. If so, the runbook should say it.

**Test.** `test_known_issue_a_lowered_stage_is_told_while_the_witness_is_down`, expected to fail.
