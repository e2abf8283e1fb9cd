# Bug 127: a witness whose lock was damaged took its disk for a sound one (fixed)

**Found by** a reader of the mark's code, and reproduced in the simulator. A tester of the core found it too, on real processes.

**How it showed.** A lying witness hid a reading. One honest holder of the lock was cut off, and so were the honest signers. The other holder restarted with one damaged record, which was its lock.
It voted `missed`. Had its whole disk been emptied, it would have waited.
The tester needed no liar: one flipped bit in the archives of two witnesses and a station had a signed epoch called `missed`, and a page signed that said so.

**Cause** (C5, `history/lost_disk.rs`). The store skips a record that fails its checksum, and reads on. The mark comes after the lock, so it was as new as its copy, and only an older mark counted as a loss.
The same held if the lock had been dropped for an outcome, and the archive then lost that.

**Fix.** The mark now names the locks ([bug 124](bug-124-lost-lock-beside-the-dead.md)). A lock is dropped only for a newer one, an outcome, a permit or a page. So if a witness starts with none of those
where its mark names a lock, it counts as having lost its disk, and says so to its peers. On the log it checks the next slot. The mark is saved after an event's last lock, or a crash between the two would look like damage.

Two holes were closed afterwards. Runs that the mark had joined were not checked; now it notes if none of their epochs was open, so one that is open later shows damage.
And if the damaged record was that of an earlier loss, the witness forgot that loss; now its mark's word is enough. A lost permit needs no rule of its own: a witness that had no lock gave no precommit.

To count every skipped record as a loss would be simpler. But a write that a power cut has torn looks the same, and it would miss the archive.

**Tests.** `c5_a_lying_witness_and_a_damaged_lock_deny_no_reading` in `adversary/tests/lost_disks/`. In `lost_locks.rs`, `c5_a_witness_knows_that_its_disk_is_damaged_…` `c5_a_crash_between_two_saves_…`,
`c5_a_witness_knows_that_its_archive_is_damaged_…` and `c5_a_damaged_record_of_a_loss_…`. Four safeguards.
The tester's case now leaves the epoch `unknown` until its holders are back, and then it is signed.
On real processes, 40 kills of witnesses were never taken for damage, and an archive that was removed was.

**Cost.** Such a witness has the waits of an emptied one. So may one whose last write was torn between the lock and the mark.
Runs that the mark had to join over an open epoch, as it does only if none of its eight can be joined otherwise, and those of an older mark, are not checked, since they need never have had a lock.
A station's mark names no readings, so a station does not notice such damage.
