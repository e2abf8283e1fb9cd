# Bug 2463: an edit in an outage of the witnesses tells of no stage

**Found by** an independent test of the fixes of warnings after edits.

**How it shows.** The relay runs throughout. The river is at 5,500 mm when the witnesses go down. The duty officer's stage is then lowered from 6,000 to 5,000 mm, and the relay posts nothing. It posts the stage if the stations are down instead. The runbook says that an edit begins with the level at that moment.

**Cause.** `Watcher::judge` holds the opening back while epochs before the edit are lacking. That is meant for a relay that was away, and also catches one that saw the reach fall silent.

**Attempt.** The commit "Open new stages in an outage that the relay has watched" held the opening back only after an absence. It posted the stage in this scene, and a false `Major` in another: the relay is cut off at 5,500 mm, the river falls to 1,000 mm, and the stage is lowered. The next commit removes it.

**Why it stays.** Until the outage ends, a relay that is cut off and one whose witnesses are down have received the same. One must not post, so neither does. The agency has been told of the silence, and gets the stage when the outage ends, even if the river has fallen by then. The runbook now says so.

**Tests.** `a_relay_that_is_cut_off_tells_no_lowered_stage_by_a_level_that_has_passed` and `a_stage_that_is_lowered_in_an_outage_is_told_when_that_ends`. `test_known_issue_a_lowered_stage_is_told_while_the_witness_is_down` is expected to fail.
