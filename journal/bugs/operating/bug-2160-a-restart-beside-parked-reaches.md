# Bug 2160: a restart beside parked reaches failed `/healthz`, and went unnoticed

**Found by** an independent test of parking, and left open by [bug 1761](bug-1761-a-witness-restarts-in-a-parked-reach.md).

**How it showed.** A witness that restarted failed `/healthz` until each parked reach had had a turn. If all witnesses restarted, a parked reach's stations noticed only after up to 20 s.

**Causes.** A parked witness answered no greeting, so the restarted one could not catch up. And a station knocked at all five witnesses at the same moment, once in 20 s.

**Fixes.** A parked witness answers another witness's greeting. `/healthz` then excuses a witness, as it did a relay, for the epochs since the last turn.
A station's knocks go round the witnesses, one every 4 s. Once a witness has forgotten it, the station knocks at the others within 1.2 periods.

**Rejected.** To excuse a witness that has heard nobody would let a rolling restart take every witness's memory of a parked reach, one after the other. Knocks at the usual rate would treble a parked reach's packets.

**Tests.** `l2_a_witness_that_restarts_in_a_parked_reach_catches_up_before_the_turn`, `l2_a_parked_station_finds_witnesses_that_have_all_restarted_within_two_epochs` and `l2_a_parked_station_knocks_at_each_witness_once_in_twenty_seconds`.

**Cost.** A parked station's radio wakes five times in 20 s, for the same five packets. Its first knocks after a turn come earlier, which is two packets more on average.

**What is left.** A witness that parks a reach itself before its greeting there is answered still waits for the turn. Behind a full link the knocks are not spread.
