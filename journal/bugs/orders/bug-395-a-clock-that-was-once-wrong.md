# Bug 395: a newcomer whose clock was once wrong stopped the reach

**Found by** an independent test of keys and membership.

**How it showed.** It was seated, took itself for reinstalled, and waited for the dead witness.

**Cause.** Its first start was dated for good by the clock of that time, and a later run's step was added to that.

**Fix.** The first start is dated no later than the present one, once another witness has shown that the clock is not behind. Calling it new on a quorum's word was rejected: witnesses of long ago could then tell a reinstalled one that it never voted.

**Tests.** In `adversary/tests/orders/witnesses.rs`: the offset of an hour in `o5_a_newcomer_waits_for_a_right_clock_…`, and `o5_a_newcomer_that_has_rebooted_…`.

**Cost.** None.
