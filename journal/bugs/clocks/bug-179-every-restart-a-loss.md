# Bug 179: after a lost lock on the future, each restart counted as a lost disk

**Found by** reading, and then shown in the simulator.

**How it showed.** Every clock had been a year ahead for a moment, and later two witnesses were emptied. Later still both were restarted at once, beside a dead witness and a dead station.
The epochs of that restart stayed `unknown`, as in [bug 159](bug-159-loss-dated-too-late.md). One restart alone did no harm. No answer was wrong.

**Cause.** Their marks named a lost lock of next year. A date of loss that is earlier than the mark may be a slow clock's ([bug 157](bug-157-loss-dated-too-early.md)), so they dated it anew at each start.

**Fix** (C5). Once outcomes have borne its clock out, such a node saves that its date is right. It goes by that date while the mark is ahead of its start, and by the mark otherwise.
A new loss always moves the date on, so the note is then void. The lost lock itself still counts when its epoch comes.

**Tests.** `c5_a_lock_on_the_future_that_is_lost_makes_no_later_restart_a_loss`, and `c5_a_date_that_was_borne_out_counts_for_no_later_loss_…` with a safeguard.

**Broken, and mended.** A tester of the fix showed that such a witness then overlooked a second loss, since it looked only from its mark on, which was next year.
It now looks at the epochs since the date that was borne out too (`c5_a_lock_that_is_lost_after_a_date_was_borne_out_is_a_new_loss`). The tester's case passes.

**Cost.** One write, and one more value on such a node's disk, which earlier releases pass over. The format's number stays.

**Checked by somebody else.** The safeguard `c5-damaged-record-of-a-loss` had been given a unit test, since its own no longer noticed it. That was so, but the unit test damages no record.
The first test notices it again since bug 157's fix extended it, and has it back. The unit test keeps the same edit, as `c5-a-date-behind-the-mark-is-renewed`.
