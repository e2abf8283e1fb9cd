# Bug 127: a witness whose lock was damaged took its disk for a sound one (fixed)

**Found by** a reader of the mark's code, and reproduced in the simulator. A tester of the core found it too, on real processes.

**How it showed.** A lying witness hid a reading. One honest holder of the lock was cut off, and so were the honest signers. The other holder restarted with one damaged record, which was its lock.
It voted `missed`. Had its whole disk been emptied, it would have waited.
The tester needed no liar: one flipped bit in the archives of two witnesses and a station had a signed epoch called `missed`, and a page signed that said so.

**Cause** (C5, `history/lost_disk.rs`). The store skips a record that fails its checksum, and reads on. The mark comes after the lock, so it was as new as its copy, and only an older mark counted as a loss.
The same held if the lock had been dropped for an outcome, and the archive then lost that.

**Fix.** The mark now names the locks ([bug 124](bug-124-lost-lock-beside-the-dead.md)). A lock is dropped only for a newer one, an outcome, a permit or a page. So if a witness starts with none of those
where its mark names a lock, it counts as having lost its disk, and says so to its peers. The mark is saved after an event's last lock, or a crash between the two would look like damage.

Two holes were closed afterwards. Runs that the mark had joined were not checked; now it notes if none of their epochs was open, so one that is open later shows damage.
And if the damaged record was that of an earlier loss, the witness forgot that loss; now its mark's word is enough. A lost permit needs no rule of its own: a witness that had no lock gave no precommit.

To count every skipped record as a loss would be simpler. But a write that a power cut has torn looks the same, and it would miss the archive.

**Tests.** `c5_a_lying_witness_and_a_damaged_lock_deny_no_reading` in `adversary/tests/lost_disks/`. In `lost_locks.rs`, `c5_a_witness_knows_that_its_disk_is_damaged_…` `c5_a_crash_between_two_saves_…`,
`c5_a_witness_knows_that_its_archive_is_damaged_…` and `c5_a_damaged_record_of_a_loss_…`. Four safeguards.
The tester's case now leaves the epoch `unknown` until its holders are back, and then it is signed.
On real processes, 40 kills of witnesses were never taken for damage, and an archive that was removed was.

**Cost.** Such a witness has the waits of an emptied one. So may one whose last write was torn between the lock and the mark.
A station's mark names no readings, so a station does not notice such damage.

## Three more ways in

**Found by** a tester of the fixes, on real processes, with no liar and every mark kept.

**How it showed.** One bit flipped at each of two witnesses, and the reading's other holders were off. Within five seconds every server called the signed epoch `missed`, and in the first two cases a page that said so was signed.

1. The epoch was in a run that the mark had joined.
2. The bit flipped while the witnesses ran.
3. The bit was in the record of an earlier loss.

The first and third are the two holes above. The tester also saw that a mark of the first format was never checked, and the log only at its next slot.

**Cause.** The check ran only at the start, and gave the disk the benefit of each doubt. But any read can turn a slot of the archive into a gap, and a witness trusted itself on every epoch since its start.

**Fix** (C5).

- The archive says how many outcomes it has found damaged, and how new they are. If one is unpaged, the witness has lost its disk up to that epoch. It saves that, and greets again, since the lost outcome may be what the first greeting told it.
  It gives no vote there between the read and that step.
- It says whether it remembers only after it has read its answer, since that very read may find the damage. If a read fails with an error that may pass, it does not answer, and is asked again.
- Where the mark has no round, an open epoch or slot counts as damage, unless it has a lock on that one alone. A newer lock would have erased that.
- So does a log that ends before the slot of the mark's last lock.

To stop the process at damage, so that the start's check runs, would be simpler. But with one witness dead, one bad bit would then stop the readings.

**Tests.** The four in `adversary/tests/lost_disks/damaged.rs`, `c5_a_witness_knows_that_its_log_is_damaged_…`, `c5_a_witness_does_not_vouch_for_an_epoch_that_it_fails_to_read_…` and `c5_a_gap_that_a_read_has_just_made_…`. Five more safeguards.
The tester's three cases now leave the epoch `unknown` until its holders are back, and then it is signed.

**Cost.** No format changes. A witness that finds such damage gives no vote, and is not healthy, until two others have answered it, which takes a round trip.
A sound disk is taken for a damaged one in two rare cases, and the witness then has the waits of an emptied one. It restarts with a lock that came before the record of the slot before it, or after leaving a longer branch of the log.
Or it restarts with an open epoch that has no lock of its own, under a mark of the first format or a run that had to be joined over an open epoch.
The last of those became [bug 152](../agreement/bug-152-unsettled-after-a-storm.md).

**Not covered.** A station does not notice that one of its readings is damaged. It then counts as a signer that has lost its disk, as in [bug 66](bug-66-newcomers-vouch.md).
By reasoning only: under a mark of the first format, a crash before an older lock is erased, with damage to the newer lock, would go unnoticed.
