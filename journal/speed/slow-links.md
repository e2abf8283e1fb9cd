# Measuring in the simulator, and slower links

## Processor time in the simulator

The simulator could have timed each event on the real processor, but then no seed would replay. Counting curve operations would need counters inside the protocol.
So it charges by messages and bytes, at three prices fitted to a healthy station (7.9 ms an epoch) and witness (38 ms) on `cellular`. The first prices, fitted a little high, charged 40 and 268 ms
among `mixed` liars, where real processes took 27 and 160. It errs on the slow side there, because garbage is charged as if it were checked. Only `basin-sim measure` charges anything.

## Which Δ and period

Real processes, two reaches, one swap in each, before the last change below:

| Links | Δ ms | Period s | What happened |
|---|--:|--:|---|
| `lte-m` | 400 | 10 | Several epochs missed; one swap took 158 s, and others had not ended after 160 s |
| | 600 | 20 | Three of four reaches missed their first epoch; swaps took 93 to 97 s |
| | 1,000 | 30 | None missed; swaps took up to 113 s |
| `satellite` | 750 | 15 | None missed, but `mixed` liars took 12 s |
| | 800 | 20 | None missed. In the simulator, `worst` liars with a lying leader made each reach miss its first |

**A narrow link throttled itself.** The transport quarters its rate for ceremonies when the round trip is 60 ms above its least, which it takes for a queue. At 100 kbit/s one packet lasts 90 ms, so it always did, and shares
arrived 25 s after the result. The limit is now at least the time of one packet from each witness, which changes nothing above 600 kbit/s. With 600 ms and 20 s, and with the slack that a slow founding had
gained meanwhile, no epoch was missed and a swap took 57 s. The table still says 30 s: at 20 s, simulated `worst` liars with a lying leader cost each reach one epoch during a swap.

The simulator did not pace what is sent *to* a station, and overflowed a narrow downlink. It now does, at 1 Mbit/s and below, so no older scenario has changed.

## Three wrong answers that were the benchmark's

In the table's runs among liars, `wired`, `field` and `lte-m` each had one reading 2 to 6 mm above the honest range, and were reported as failed. The benchmark asked for rosters only at the end, so after a swap
its judge took the new roster for all epochs, and left out the honest station that had gone. Each of the three levels is exactly what that station's gauge read in the epoch, as the traces of the seed show.
The benchmark now records the roster before it swaps. The three rows in [sizing.md](../../docs/sizing.md) are from those runs' own figures, which were not repeated.

## A swap's bytes

The benchmark takes the second half of a run, less the rate of the first. Healthy, that gave 160 KB on `cellular` and `field`, 180 KB on `satellite`, 340 KB on `wired` and 420 KB on `lte-m`; the last two are not explained, though
a post that is slow to come was then asked of every witness. Among `mixed` liars the halves differ by more than a swap costs, and the figure means nothing. Use a steady strategy for it.
