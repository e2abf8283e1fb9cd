# Bug 2160: a restart beside parked reaches failed `/healthz`, and went unnoticed

**Found by** an independent test of parking, and left open by [bug 1761](bug-1761-a-witness-restarts-in-a-parked-reach.md).

**How it showed.** A witness that restarted failed `/healthz` until each parked reach had had a turn. If all witnesses restarted, a parked reach's stations noticed only after up to 20 s.

**Causes.** A parked witness answered no greeting, so the restarted one could not catch up. And a station knocked at all five witnesses at the same moment, once in 20 s.

**Fixes.** A parked witness answers another witness's greeting. A witness parks no reach in its first two periods until it has heard the others there.
`/healthz` then excuses a witness, as it did a relay, for the epochs since the last turn, and for two periods after a waking.
A station's knocks go round the witnesses, one every 4 s. Once a witness has forgotten it, the station knocks at the others within 1.2 periods.

**Two wrong guesses,** which real processes showed and the simulator did not. The answer alone changed nothing, since the restarted witness parked its reaches before it had greeted. And with that mended, `/healthz` failed for 3 s whenever a reach woke for its first turn.
In one run with 15 of 16 reaches parked, a restarted witness is now healthy after 1 s, and stayed so in 65 polls. Before, it was still unhealthy after 25 s.

**Rejected.** To excuse a witness that has heard nobody would let a rolling restart take every witness's memory of a parked reach, one after the other. Knocks at the usual rate would treble a parked reach's packets.

**Tests.** `l2_parking_explains_a_gap_until_two_periods_after_the_waking`, `l2_a_witness_that_restarts_in_a_parked_reach_catches_up_before_the_turn`, `l2_a_parked_station_finds_witnesses_that_have_all_restarted_within_two_epochs` and `l2_a_parked_station_knocks_at_each_witness_once_in_twenty_seconds`. The wait before parking has been checked only on real processes.

**Cost.** A parked station's radio wakes five times in 20 s, for the same five packets. Its first knocks after a turn come earlier, which is two packets more on average.

**What is left.** A witness still waits for the turn of a reach that has never signed, or whose greeting takes over two periods. Behind a full link the knocks are not spread.
