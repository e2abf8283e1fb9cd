# Bug 124: an emptied witness beside a dead one leaves epochs `unknown` (open)

**Found by** a tester of the fixes, on real processes. The mark of [bug 11](bug-11-liars-and-lost-disks.md#the-mark) brought it in.

**How it showed.** One witness was dead, or a silent liar. The stations were cut off for 9 s. Meanwhile another witness restarted, and was then emptied.
105 s after the last fault three epochs were still `unknown`, and no page had come. Every outcome is promised within 30 s. Readings went on, and `status` named the dead witness.
To replace that one brought the pages back, but they list the three epochs as undecided, so those stay `unknown` for good.

**Cause** (C5, `witness/recall.rs`). A witness that has lost its disk waits for every witness, on all epochs up to the last one that its mark says was locked.

1. Where it did have a lock, that wait is the fix of bug 11. The silent witness may be the honest holder of the lock, cut off, and one that answers may be the liar. The emptied witness sees the same in both cases.
2. Here it had locked only on later epochs, which were all settled. The mark does not say so, and the wait is wider than it need be.

**What was weighed.** No rule has changed.

- *Name only the locks that are held now.* That is not safe. A witness drops a lock once it has the outcome, and that outcome goes with its disk. It would then vote `missed` beside a liar, which is bug 11 again.
- *Name the epochs that were never locked.* That looks safe, and would close case 2, but it has not been built. The mark needs a new format with a bounded list of gaps.
  And a witness now judges a span by its first epoch, since a wait that is over for one epoch is over for all later ones. With gaps that no longer holds.
- *Keep the locks themselves beside the key.* That would close both, but they grow without bound in an outage ([bug 66](bug-66-newcomers-vouch.md)).
- *Undo the wait.* Then a signed epoch can be called `missed`, which is worse than `unknown`.

**Tests.** The two `c5_a_lost_lock_beside_a_dead_witness_…` in `adversary/tests/lost_locks.rs`, one for each case, are expected to fail.

**Until it is fixed,** bring the silent witness back if that can be done. Then every epoch gets its outcome.
