# Bug 293: a permit for the last possible epoch crashed a witness

**Found by** the `witness` fuzzer.

**How it showed.** Three lying witnesses showed the fourth a permit for epoch 2⁶⁴ - 1. It stopped on an overflow.

**Cause.** The coordinators' turns counted up from the epoch's number.

**Fix.** The count wraps.

**Tests.** `a8_a_permit_for_the_last_epoch_of_all_does_not_crash_the_honest_witness`.
