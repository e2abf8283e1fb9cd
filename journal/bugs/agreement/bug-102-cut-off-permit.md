# Bug 102: an epoch was called `missed`, and then signed by a permit that was cut off

**Found by** a reader of the code. The test below first showed it.

**How it showed.** Nobody lied. One witness alone learned that a level was settled, and was cut off before it had asked any station to sign. The other two that were locked on it were emptied.
With the fourth they settled `missed`. Stations that had not heard of that then signed for the first.

**Cause.** To an emptied witness, 29 stations were enough (C5). They include a signer of any reading, but none of them need know of a permit.

**Fix.** On an epoch where it may have lost a lock, a witness waits for every other witness. Its mark says which those are ([bug 11](../recovery/bug-11-liars-and-lost-disks.md#the-mark), where the cost is, and what is left if the mark is lost).

**Test.** `c5_emptied_witnesses_call_no_epoch_missed_whose_permit_is_cut_off`, in `adversary/tests/lost_disks/`.
