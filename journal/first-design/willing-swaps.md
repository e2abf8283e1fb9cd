# A willing swap in under ten seconds

**The problem.** Ten swaps on simulated cellular links took 7 to 13.5 s, and only three under 10. On one machine the worst was 9.6 s.

**Where the time goes.** A roster changes at a tick, so an order that just misses its chance waits 5 s. The poll takes 3.45 s, of which
2.25 are the 15 rounds that keep a successor unique when every witness lies. That leaves 1.55 s for all the rest. The quick attempt had 0.6 s of it, and
an order had to be 0.3 s old by then. On cellular links the attempt waits for each of about 3,000 packets, 1% of which are lost and sent again
some 180 ms later. So each of its three hops met a loss, and it missed the poll.

| Option | Worst swap: local, cellular | |
|---|---|---|
| Start the attempt earlier | 9.35 s and whatever it is given | not built: a packet lost twice still misses the poll |
| Skip the poll's relay when all 30 agree | about 7 s | not built: liars can complete that unanimity in private, and a hidden election is what the relay rules out |
| Send the quick attempt on the lane that has repair packets; and do not ask that the order be old, if every station has joined | 9.05, 9.16 s | built |
| Also let an order that is up to a round late join the attempt | 8.75, 9.06 s | built |

Those are of 25 and 175 simulated swaps (`willing_swaps_ordered_at_any_moment`). Dealings are 70 KB, so they take the urgent lane only once the epoch's
reading is signed. The order's age was only ever a proof that all honest stations had joined, and 30 hellos prove the same. The election is unchanged.

Joining late at first gained nothing for orders after the start. The stations' hellos left before the newcomer was their peer, and it waited for them in vain. Each station now repeats
its hello when it hears the newcomer's.

`basin swap` also rewrites the members' contacts while it waits for the tick, not after. From start to exit it took 4.0 to 9.5 s, eight times around the worst moment, with a load of
120 to 150 on 32 cores; with a load of 17 it took 3.9 to 9.3 s.

**One more Δ before the tick.** The test of a flooded swap, with its first assertion back, failed after an unrelated change: three stations had
not heard of the successor at its tick. It had passed by luck. In eight willing swaps on cellular links the last station heard 65 to 100 ms *after* the tick.
The poll now ends one Δ sooner where the period has room, which makes that 40 to 105 ms before, and adds 150 ms to the times above. Two Δ gave 205 to 245.

**Not solved.** A dead outgoing station is waited for, one round. On cellular links that sometimes misses the poll, and costs an epoch more.
