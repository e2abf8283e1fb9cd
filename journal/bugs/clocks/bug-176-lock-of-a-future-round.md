# Bug 176: a lock from a moment of fast clocks stops the log (partly fixed)

**Found by** a tester of the fixes, on real processes. The code before those fixes has it too.

**How it showed.** Every clock of a reach was a year ahead for 3 s. Readings went on, but no page came again, and restarts did not help. No answer was wrong.

**Cause.** The step makes the daily sharing due. If its plan is locked and the clocks go back before it is settled, that lock is of a round of next year.
A leader cited only locks of earlier rounds (C4), and this one barred every other record. That was inferred from the tester's runs, and the test builds it directly.

**Fix** (C4). On the log, a lock of a round that has not come is *postdated*. It may be older than the other locks or newer, and nothing tells which.

- A leader cites one only if it knows no earlier lock. So a record that others have locked since is still settled by them.
- To cite it unlocks nobody.
- It takes the place of no lock on another record, and both bar. Without that a liar could keep such a lock back, learn alone that another record is settled, and then displace the honest locks in a greeting.
- A greeting has room for one lock, the newest, so a postdated one may hide the one that a witness has lost. A witness that holds one prevotes nothing in a slot on which it has ever lost a lock.

**Why it is safe.** Take the rounds that have come. There a postdated lock is cited like a fresh record, which an honest witness has once approved, and is held only as one more bar.
Whoever precommits saves its lock, and only a newer lock of those rounds, or one on the same record, takes its place. So Tendermint's argument holds for them as before.
If the postdated round has itself settled the slot, two honest witnesses hold its lock. They bar every other record, since no lock that can be cited is as new.

It is no safer than before once that round comes. The lock then unlocks everybody, which forks the log if another record was settled and a liar has hidden that all along.
Nor does the mark show that the earlier of two such locks alone is gone from a disk. Both need clocks beyond the bounds, and a liar.

**Tests.** `c4_pages_go_on_after_a_record_was_locked_while_all_clocks_were_ahead`, for a plan, a result and an erasure, each followed by a swap in the simulator, which does not pass through `basin swap`.
`c3_a_postdated_lock_is_shown_…`, `c4_a_postdated_lock_unlocks_nobody_…` and `c5_a_postdated_lock_does_not_make_up_…`, with five safeguards.
In `c4_a_slot_is_settled_on_one_value_whatever_postdated_…` a liar leads every round while the clocks go back twice.
On real processes the clocks were set right as the first lock was saved. No page came in three runs of three before the fix, and one came in each of three after it.

**Cost.** A witness may keep a lock for each record that was locked in the open slot. A witness that has lost a lock, and holds a postdated one, no longer prevotes that record on an earlier lock either.
No format changes. The record keeps its date ([bug 178](bug-178-records-dated-ahead.md)).

**Left,** each with a test that is expected to fail. No answer is wrong.

- Two records are locked in one slot, and one lock is postdated. Either may have been settled with a liar, so each bars the other.
- Too many witnesses have lost their locks in that slot.
- A postdated lock on an epoch's level is not cited. There a witness keeps and tells only the newest lock, and to keep both would leave epochs open that are now settled as `missed`.

**Checked by somebody else.** The test that was expected to fail was rewritten. It passes in its old form too, and the new form fails if no postdated lock is cited.
The four older safeguards whose edits were reworded were each taken out, and noticed.

## A reading that was signed meanwhile (open)

A tester of the fix found no way for a lying witness to fork or stop the log with clocks in bounds, and pages came in all six of its runs on real processes.
But if a reading is signed while all clocks are ahead, `latest` stays that reading, and `swap` refuses to backdate a roster, until that time has come. The code before the fix does the same.
This was found at the very end, and no fix was tried. A reach whose clocks have all been set back by mistake holds the same proofs, and there both are right.
Test, expected to fail: `test_latest_and_swaps_go_on_after_a_reading_was_signed_while_all_clocks_were_ahead`.
