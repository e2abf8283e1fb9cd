# Bug 2342: an exercise or a mistyped stage supersedes a real flood that still stands

**Found by** an independent test of the notices.

**How it shows.** A relay is down while the river reaches `Major`, where it stays. The relay is started with the status `Exercise`, or with `Major` mistyped as 60,000 mm. The real `Major` is posted only with `superseded`, for which the runbook says to wake nobody. What stands is an exercise, or `Flood`. A relay that watched keeps `Major`, as N42 says. Before 43e9945a the real `Major` was not posted at all.

**Cause.** `note_alerts` sets `superseded` if any later message or change exists, whatever its status, and though the river has not left the former stage.

**Fix.** None yet. To try: let a former warning be superseded only by a real message that is as severe, or by a fall below its own stage.

**Test.** `test_known_issue_a_lesser_message_supersedes_no_flood`, expected to fail.
