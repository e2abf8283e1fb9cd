# Bug 152: five epochs stayed `unknown` after a storm (partly open)

**Found by** the simulator, on one of 2,461 fresh seeds from 41000000, on 8ea08ce. Those had 179,533 epochs, and no other breach. The fix of [bug 127](../recovery/bug-127-damaged-lock.md) brought it in.

**How it showed.** Six stations and four witnesses ran on `field` links, through a storm. Two stations and one witness were silent liars. No disk was lost.
30 s after the network had healed, no node had an outcome for epoch 360008831, the next four, or four later runs of epochs. They would never have had one. No answer was wrong. It is `basin-sim replay 41001650`.
Seeds 42000657, 42001330, 42002295 and 42012942 then showed the same. All five now pass.
In 651 more storms beside a silent witness, 21 brought a long mark. None had a breach, and no node of the charter took a sound disk for a lost one.

**Cause** (C5, `history/lost_disk.rs`). The storm left open epochs between settled ones, and locks of many rounds. A mark has room for eight runs, so it joined some, over open epochs that had never been locked.
At the next restart the mark named epochs that had neither a lock nor an outcome, which is just what damage looks like. So each honest witness took its sound disk for a lost one, and waited for the silent witness.

**Fix.** Only the mark's copy has to be small. Whenever a mark joins runs over an open epoch, the witness first saves a *long mark* in its data directory, which does not. At a start it goes by the newest of the two and the copy, and by the long mark in a tie.

That is safe. No rule of voting or waiting changes, and the long mark names every lock that the witness had when it was saved. Each later save raises the mark above it.
So if it is old, damaged or gone, or the copy shows the disk to be old, the witness goes by the short mark as before.

**Tests.** In `adversary/tests/lost_locks.rs`, `c5_a_restart_beside_many_open_epochs_…` builds the cause, and `c5_a_long_mark_hides_no_damage` attacks the fix. Each has a safeguard.
`c5_a_long_mark_is_bounded_…` is beside the code. `every_epoch_is_settled_after_a_storm_…` runs the seed, and now passes.

**Cost.** One more saved value, `long-mark`, of at most about 4 KB. It is written only while open epochs keep more than eight runs apart, and shares the mark's sync. No message changes, and no directory needs an upgrade: an older program ignores it.

**Not covered.** A witness that does lose its disk has only the copy, and waits on the open epochs of a joined run ([bug 124](../recovery/bug-124-lost-lock-beside-the-dead.md#what-is-left)).
So does one that restarts with more than 256 runs that open epochs keep apart, or on a mark that an older program had joined. `c5_a_restart_beside_hundreds_of_open_epochs_…` is expected to fail.
