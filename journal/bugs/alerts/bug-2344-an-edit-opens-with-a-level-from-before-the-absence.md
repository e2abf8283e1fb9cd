# Bug 2344: a lowered stage is told by a level from before the relay's absence

**Found by** an independent test of the notices.

**How it shows.** A relay goes down at 5,500 mm, and the river falls to 1,000 mm. The `notify_only` stage is lowered from 6,000 to 5,000 mm. The relay starts, and hears no witness for 14 s. It posts a real `Major`, not superseded, and ends it only when readings come. With the witness in reach it posts nothing. The runbook says that an edit begins with the level at the moment of its loading. It was so before 43e9945a too.

**Cause.** After 4 s the watcher judges the newest reading that it holds as the opening. `note_a_gap` cancels an opening only for epochs before a later reading.

**Fix.** New settings do not open with a reading while the relay lacks an overdue epoch between that reading and their loading.

**Test.** `test_nor_do_they_while_the_witnesses_are_away`.
