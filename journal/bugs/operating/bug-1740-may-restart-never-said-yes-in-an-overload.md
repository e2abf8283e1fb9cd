# Bug 1740: `may-restart` never said yes in an overload

**Found by** an independent test of Basin's limits.

**How it showed.** The overload runbook waits for `basin may-restart`, which refused 47 times in 70 epochs with "no witness is known to be up".

**Cause.** A witness that has parked a reach is not up there, and any reach that was not signing refused.

**Fix.** A parked reach allows a witness's restart if a quorum of the others vote in it or have parked it. A reach whose turn begins during the question counts as parked until it signs.

**Test.** `a_witness_may_restart_beside_a_parked_reach_if_enough_are_left_for_its_turn`.
