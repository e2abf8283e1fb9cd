# Bug 95: a dead witness is not replaced while most stations are out

**Found by** a tester of the operator's tools.

**How it showed.** With 4 of 7 stations and w1 dead, `swap --out w1 --in w5` gave up after 650 s, and did not say why. Its first roster was in force, and epochs were still settled as `missed`.
No other roster could be signed, and the reach needed all four living witnesses. Once the stations were back, the same command took 4 s. With 3 of 7 dead, the swap took 19 s.

**Cause.** As read from the code: the next roster waits for a record under the new witnesses (R4). That takes the newcomer's vote, and a witness with an empty disk votes on the log only once a threshold of stations has answered it (C5).

There was a second cause. In an outage the only record to be had is the failure of the plan that the new roster began, and a plan's limit counts only signed epochs.

**Fix.** A newcomer that has run since before its roster's date, and since the newest record was proposed, can have voted on the next slot only in this run. It waits for no station (`witness/recall.rs`).
Every other witness waits as before, which is what keeps emptied ones from forking the log ([bug 65](../recovery/bug-65-forked-log.md)). And while new witnesses have settled no record, a plan's limit counts all time (`keys/planner.rs`).

**Test.** `r4_a_dead_witness_is_replaced_while_most_stations_are_out`. Safeguards `r4-newcomer-waits-for-no-station` and `r4-a-record-comes-in-an-outage`.

**What that broke.** A tester of the keys found that those failures used up the turns of the newest and the oldest sharing ([bug 106](../keys/bug-106-rosters-restart-the-cycle.md) carries the first over a roster).
With nine unerased sharings, of which only the newest could deal, a station then waited 170 s for its share.
So if no epoch was signed in the plan's time, the awaited record is now a new plan from the same source, and no failure. That can happen once for each set of witnesses.
The test is `k2_a_witness_swap_in_an_outage_does_not_cost_the_newest_sharing_its_turn`, with the safeguard `k2-an-outage-is-no-failure`.

**Cost.** Such a swap waits out the limits of two plans, 20 s each.
