# Bug 2342: an exercise or a mistyped stage supersedes a real flood that still stands

**Found by** an independent test of the notices.

**How it shows.** A relay is down while the river reaches `Major`, where it stays. The relay is started with the status `Exercise`, or with `Major` mistyped as 60,000 mm. The real `Major` is posted only with `superseded`, for which the runbook says to wake nobody. What stands is an exercise, or `Flood`. A relay that watched keeps `Major`, as N42 says. Before 43e9945a the real `Major` was not posted at all.

**Cause.** `note_alerts` sets `superseded` if any later message or change exists, whatever its status, and though the river has not left the former stage.

**Fix.** While the river is at such a warning's stage, only a message as severe supersedes it, and a test never supersedes a real one. That is the feed's rule (N42).

**Test.** `test_a_lesser_message_supersedes_no_flood`.
