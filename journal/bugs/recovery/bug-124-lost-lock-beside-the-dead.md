# Bug 124: an emptied witness beside a dead one leaves epochs `unknown` (partly fixed)

**Found by** a tester of the fixes, on real processes. The mark of [bug 11](bug-11-liars-and-lost-disks.md#the-mark) brought it in.

**How it showed.** One witness was dead, or a silent liar. The stations were cut off for 9 s. Meanwhile another witness restarted, and was then emptied.
105 s after the last fault three epochs were still `unknown`, and no page had come. Every outcome is promised within 30 s. Readings went on, and `status` named the dead witness.
To replace that one brought the pages back, but they list the three epochs as undecided, so those stay `unknown` for good.

**Cause** (C5, `witness/recall.rs`). A witness that had lost its disk waited for every witness, on all epochs up to the last one that its mark said was locked.

1. It waited where it did have a lock, though the others could show it that very lock.
2. It waited on earlier epochs on which it had never had one. That is what the tester saw.

**Fix** (`history/lock_rounds.rs`). The mark now names the epochs that have had a lock, as runs, each with the round of the newest. For the log it names the round on the last slot.
The witness waits only on those, and only until it holds a lock of that round or a later one. Its greeting brings it the others' locks.

That is safe. If a slot was settled with its precommit, the mark has that round or a later one, and every lock from that round on is of the settled value. So a liar's older lock will not do.
A lock stays in the mark when its outcome has come, since the outcome goes with the disk. A span waits if any epoch in it does, and a leader cuts its spans there.

The mark has room for eight runs. Epochs in a row that are settled in round 0 make one. Beyond eight, the oldest two with no open epoch are joined, or else the oldest two.
A joined run counts as locked throughout, in a round that no lock makes up for. So to be short of room can only make it wait.

**Tests.** In `adversary/tests/lost_locks.rs`, the two `c5_a_lost_lock_beside_a_dead_witness_…` now pass. New are `c5_a_lost_lock_on_the_log_…`, `c5_an_older_lock_does_not_make_up_…`,
`c5_a_mark_without_rounds_…` and the two beside the code. One safeguard. The two tests of how the wait ends now lose the witness's prevote as well as the precommits, or there would be no wait to end.
The tester's case was run again on real processes, with the dead witness and with the silent one. Every epoch had its outcome at the first look, after 35 s, and the page came.

**Cost.** A witness's mark grows from about 25 bytes to about 135. An older mark is read as it was meant: any lock, on all epochs up to its last. No message changes.

## What is left

The witness may have been the only one with that lock: its prevote and its precommit were both lost on the way, and it was emptied before it could show the lock. Then it waits as before.
So it does on an open epoch in a joined run, which takes more than eight runs with open epochs.

It cannot vote there. The silent witness may be honest and cut off, with a permit made of its own precommit, the emptied one's, and that of a liar which now says that it has no lock. The messages are the same.

- *The stations cannot speak for it.* All 30 may truly have signed nothing, and the permit is good when its holder is back ([bug 102](../agreement/bug-102-cut-off-permit.md)).
- *Name only the locks that are held now.* That is not safe: it would forget those that it dropped for an outcome.
- *Keep the lock itself in the mark.* That has not been built. It would do for a few locks, but not for any number, and all that a node learns belongs in its data directory.
  A lock on a level is over 1 KB and one on a record has no small bound, so the copy would no longer be one write of one sector. A power cut could then take the whole mark, which is worse.
- *Undo the wait.* Then a signed epoch can be called `missed`, which is worse than `unknown`.

If two witnesses are emptied with a lock that no other has, they also wait for silent stations ([bug 11](bug-11-liars-and-lost-disks.md#two-lost-disks-beside-a-liar)).
`c5_a_lost_lock_that_no_other_witness_holds_…` and `c5_two_lost_locks_beside_silent_stations_…` are expected to fail.

**Meanwhile,** bring back those that `status` names, if that can be done. Then every epoch gets its outcome.
