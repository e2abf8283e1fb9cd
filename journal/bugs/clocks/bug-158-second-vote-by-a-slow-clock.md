# Bug 158: witnesses whose clocks had gone back settled an epoch a second time

**Found by** a tester of the core, on real processes, in two ways. Nobody lied, but three witnesses' clocks were behind, which is beyond the bounds.

**How it showed.** After a power cut, two witnesses and a signer came back on old disks, with their marks, beside those that had been away. Their clocks were 20 s behind. Twelve epochs were signed again, with other levels.
And with no disk lost, an epoch that one witness had called `missed` was signed, while that witness was off.

**Cause.** A witness took every epoch that began after its start, by its clock, to be new to it. So it did not look at the locks that its mark said were lost. Nor did it look at those that it held, since none comes before round 0.

**Fix.** Whatever the clock says, no epoch is new on which the mark names a lost lock (C5, `witness/recall.rs`). And a lock bars a prevote in round 0 as in any other (C4).

**Considered.** To refuse round 0 of every epoch before the newest that was ever locked. One lock from a moment when all clocks were a year ahead would then stop the reach for that year.

**Tests.** `c5_a_clock_that_is_behind_lets_no_witness_vote_where_it_has_lost_a_lock` and `c4_a_witness_whose_clock_has_gone_back_prevotes_nothing_…`, each with a safeguard. The tester's three cases pass.

**Broken, and mended.** The first fix took every epoch before the newest lost lock to be forgotten. A tester of the fix had all clocks a year ahead for 3 s, later emptied two witnesses,
and then restarted one beside a dead witness and a dead station. The readings stopped. Now only the epochs of those locks count (`c5_a_lock_on_the_future_that_is_lost_…`).
The same tester got the second case through a late precommit (C2), which saved no lock. It now saves one (`c2_a_late_precommit_is_saved_too`).
And the log forked, since there too the clock was asked before the mark (`c5_a_lost_lock_on_the_log_holds_a_witness_back_…`). Each has a safeguard.

The fuzzer then had a witness save that lock on a last prevote with a false signature, which nobody had checked since a quorum was there. The lock was genuine. That prevote is now checked (`c2_a_forged_prevote_…`).
A tester of that check showed, in a unit test, that its refusal could drop the save of a lock that had just been taken. It now comes before the lock (`c2_a_refused_prevote_drops_no_save`).

**Cost.** One sync before a late precommit, and one more signature to check in each epoch. No format changes.
Witnesses that have lost their marks too have nothing to go by, as in [bug 66](../recovery/bug-66-newcomers-vouch.md).

**Checked by somebody else.** For its last test, one witness had been made to count as away in all the unit tests of the consensus, which could change the runs of the twins' test.
It is now away in that one test alone, which still fails without its fix.
