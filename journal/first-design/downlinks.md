# Liars who fill a downlink

**The problem.** Behind the cellular proxy, 14 `mixed` liars cost about 1 epoch in 150, mostly just after a `flood`. That was too rare to study.
So for these runs the liars' draw was patched: `flood` in every even epoch, and between them `silent`, `equivocate`, `selective`,
`late-reveal` and `stall-signing` in turn. The proxy now reports long queues (`downlinks.log` under `KEEP=dir scripts/bench-cellular`).

**Where the time went.** I had blamed the 14 messages of 256 KiB. But a flood has two victims, and the other is worse off.

| Victim | Its queue in the flood's epoch | In the next |
|---|---|---|
| The leader, which gets thousands of short urgent messages and their repairs | about 550 ms for all 5 s, and at times the proxy's limit of 1 s | 300 to 700 ms for up to 2 s |
| The one that gets the long messages, as bulk | about 115 ms | as much for 3 s, and about 300 ms if the slow agreement's relays join it |

The leader was then late and often deposed, which brought on slow epochs. Most misses came when `late-reveal` followed, and both victims were late at once.

**Options.** Four or five reaches ran at once on eight cores, for about 40 epochs each. Slow is over 2.5 s. Every row but the first paces bulk.

| Option | Missed or late | In each run | Slow | Slowest ms | p50 ms |
|---|--:|---|--:|--:|--:|
| Before | 19 of 315 | 1 to 3 | 65 | 3,931 | 1,043 to 1,179 |
| The receiver grants bulk credit at two thirds of its link's rate | 6 of 75 | 3, 3 | 15 | 4,923 | 1,027 to 1,068 |
| And more slowly while the link is crowded | 1 of 74 | 0, 1 | 18 | 5,017 | 1,008 to 1,081 |
| The even pace, and a strict ration for ever for a peer that has sent garbage | 0 of 168 | 0 | 0 | 2,265 | 834 to 873 |
| **The slowing pace, and a ration that is strict for one period** (chosen) | **0 of 190** | 0 | 2 | 3,341 | 689 to 729 |

The choice is commit `6f2730e`. Later, with three reaches of each on ten cores and their ticks spread, the same draw gave a smaller gap in misses:
1 of 66 before and 0 of 66 after. Slow epochs went from 15 to none, and p50 from 1,044 to 687 ms.

In one miss of each of the table's first two rows an honest gauge was dead too. With the ordinary draw the misses are too few to compare, but
[the slow epochs are not](first-design-links.md#behind-the-proxy). `transport/credit.rs` has the rules.

**The ration for ever was a mistake,** though it looks as good above. Six reaches with one tick overloaded the eight cores, and it missed 34 of 174
epochs where the old code missed 13 of 173. Liars often behave, and then make up for honest stations that are late; rationed, they could not.
In one of those runs a reading lay 367 mm outside the honest range. That is within the tolerance, and allowed only if honest stations were late, which I inferred and did not prove.

**Is the chosen ration worse on a starved machine too?** It seemed so. Twelve reaches with one tick ran on 32 cores, among ordinary `mixed` liars, for 30 epochs.
The old code (`cec896d`) and the new (`b3a237c`) took turns. Of the twelve, 6, 5 and 6 missed an epoch with the old, and **9, 12 and 10 with the new**.
The machine's processor time went from 1,886 to 2,040 s up to 2,059 to 2,169 s. Those runs kept no logs.

I could not bring that about again. In these runs all reaches had one tick, and old and new ran at the same time. The new code is `8cb0743`, and in the last row `b3a237c`.

| Starved | Missed, old | Missed, new | Processor s, old | Processor s, new |
|---|--:|--:|--:|--:|
| Three reaches of each on ten shared cores | 1 of 78 | 0 of 78 | | |
| The same, beside three new ones that ration nobody, which missed 16 of 66 | 19 of 66 | **23 of 66** | | |
| Four reaches on five cores of their own, and the same liars' draws for both | 13 of 88 | 8 of 88 | 291 | 296 |
| The same, with the cores exchanged | 9 of 88 | **14 of 88** | 304 | 323 |
| The same as the third | 26 of 88 | 16 of 88 | 344 | 348 |
| All | 68 of 408 | 61 of 408 | | |

- **The links themselves were late.** In each of the 144 missed epochs of the last four rows, the proxy ran at least 62 ms late, and in half of them over 240 ms.
  That delays all stations at once, mostly past Δ. In one that I traced, the honest reports took up to 440 ms. The proxy now reports its own lag.
- **The ration is not needed for a miss.** Of the new code's 45 misses in rows two to four, 12 came in a reach that had seen no flood in any earlier epoch.
- **The new code does cost a little more:** 3% in all, and 10% in the proxies, probably for the small packets of credit. Honest nodes spent the same, 431 s for 434.
  Six reaches on ten cores missed almost nothing and nine missed three in ten, so a few percent may count near that edge. That could explain the twelve, but I have not shown it.
- In the second row, one reading of the old code and one of the new lay outside the honest range, by 330 and 364 mm. That is within the tolerance, which is all that is promised when honest stations are late.

So the credit and the ration stay as they are. Stations in the field have a machine each, and `scripts/bench-cellular-many` now spreads the ticks.
The same twelve, with their ticks spread, [missed 6 of 1,008 epochs with the old code and none with the new](first-design-links.md#behind-the-proxy).

**What it costs.** Real QUIC on simulated links, in ms until the median message and the last one arrive
(`cargo test -p basin-node bulk_times -- --ignored --nocapture`). A near path has no pace and no ration.

| Bulk load | Before | After |
|---|--:|--:|
| A dealing of 3 KB from all to all | 197, 680 | 200, 629 |
| 14 relays of 3.5 KB from one to all | 1,577, 3,057 | 1,575, 3,037 |
| The same from 16 to all | 1,589, 3,060 | 1,616, 3,301 |
| The same from all to all | 1,607, 3,351 | **2,176, 4,694** |
| An answer of history from each of four | 104, 292 | 105, 295 |
| 256 KiB from one to one | 3,222, 3,625 | 2,837, 2,926 |

Behind the proxy, swaps among 14 `flood` liars took 31 to 34 s. **But the pace gave liars a way to hold a swap up.** Credit goes to all peers in turn, so liars
who send one station well-formed bulk take half of it from those who pass dealings on. Such a swap was not done in 75 s; without `6f2730e` it took 35 s, in one run.
Commit `705e62a` leaves the copies more time, which beats bulk alone, but [not bulk with urgent messages](first-design-testing.md#the-limits-of-its-key). The simulator, in which the ceremonies' rounds are checked, has neither downlinks nor credit.

**What liars can still do.**

- **Send no garbage.** A flood of well-formed urgent messages is not rationed, and gets the third row above. A limit on bytes cannot tell it from honest
  work: 14 peers fill the link with 45 KB/s each, and an honest one's relays in a slow agreement are more than half of that.
  For the same reason a peer is not rationed for spending its [processor budget](../speed/peer-budgets.md), which an honest one may do on a starved machine.
- **Spend the credit that they hold, all at once.** That is 32 KiB each, of which 10 may be bulk, and cannot be taken back. I wanted all peers' credit to fit in a fraction of Δ,
  but an answer of history is 9 KB and must come in one trip. So a reach's first flood still queues about 450 ms at the leader for 2 s. A new connection starts afresh.
- **Ignore credit.** A liar with its own transport, or a stranger, can fill any downlink with packets that are only thrown away. Only the carrier can stop that.
  The station is then out, and a 15th fault.
