# The whole campaign on the second design

Every scenario of `scripts/campaign` ran once with seed 1 at `97b7bf6`, on machines of 8 cores. Each ordeal and each full basin had a machine to itself.
**138 of 147 passed.** No scenario had two readings signed, lost a reading, or lost a key that had been made.

| Tier | Passed |
|---|---|
| `ci` | 63 of 63 |
| `long`, without the ordeals | 58 of 58 |
| The ordeals | 5 of 7 |
| `full`, which asks for 32 cores | 12 of 19 |

## The two ordeals

Both had failed in the same way on an earlier commit, three to a machine. I blamed the processor, and was wrong. Neither test has been changed.

**`ordeal-mixed`: three readings outside the honest range,** all within the tolerance. They are from the 25 s in which two honest stations are dead beside 14 liars and a lying
witness. That is the right column of [the guarantees](../../docs/guarantees.md), and the rules that judge the promises pass. The ordeals' own audit demands the exact range in every epoch.
With 14 honest reports and 14 lies, no rule can tell which are which. The audit asks for more than is promised, but what replaced it would be less strict, so it stands until that is decided.
[An independent check](retired-tests.md#the-audit-of-ordeal-mixed) agrees, and has the argument.

**`ordeal-no-witnesses`: the seventh swap took 76.6 s of 73 allowed** (97 s before). It begins on slowed links, as two stations wake that slept through the sixth. The other six took 19 to 39 s. [The cause was found later](../speed/uplink-among-stations.md#the-seventh-swap-of-the-ordeal).

## The full basin on a quarter of its cores

| Scenario | What failed | With `first_epoch` two ticks later |
|---|---|---|
| `kill-all`, `false-history`, `selective`, `bad-dealer` | One to three reaches missed their first epochs | Passed |
| `plead` | Four reaches missed their first epoch | Failed: three epochs late |
| `mixed` | First epochs missed, late streams, and six readings that were off by up to the tolerance | Passed |
| `flood` | 21 reaches never signed | The same |

All 32 reaches found their keys at once. K4 dates the first epoch from the result's proposal, and a starved reach may settle that result too late for it.
The last column is one run of each with 4 in place of 2 in `log/record.rs`. It is not kept yet: it delays every first reading by 10 s, and
only the scenarios that had failed were run, some of which pass at other times anyway.

**`basin-flood` fails on 32 idle cores too,** at `0447b57`: 402 of 845 epochs were not signed in time, and the start took too long. So a small machine does not explain that one. The cause has not been looked for.
**So does `basin-mixed`,** and again 6 readings, of 1,059, were outside the honest range, though the scenario injects no fault but the liars. Those listed were off by about the tolerance, and the recorder stalled for up to 1.5 s, so the liars had probably saturated the machine. It breaks In range as the judge reads it, and comes first.

## Again, after the mends

The `long` and `full` tiers ran twice more, with seed 1, on machines of 8 cores. The full basin asks for 32.

| Commit | `long` | The ordeals | `full` |
|---|---|---|---|
| `0ecfc54` | 57 of 58: [`swap-under-flood`](../speed/flooded-basin.md#a-price-that-was-too-high) | 7 of 7 | 18 of 19: `plead` |
| `94b3e48` | 58 of 58 | 7 of 7 | 16 of 19: `plead`; `mixed` missed one epoch; `silent` had a relay's stream late |

`ordeal-mixed` passes with its audit unchanged, since [the leader lost its choice](../agreement/the-honest-end.md). So does `ordeal-no-witnesses`, since [stations assume the uplink that they need](../speed/uplink-among-stations.md).
That one also missed an owed epoch once, on a shared machine whose proxy lagged by 115 ms just then. `mixed` and `silent` were not run on 32 cores at the last commit.

**`basin-plead` still fails,** on 32 contended cores too: 46 of 982 epochs were late or missed, most of them together. On 8 cores 40 of 1,052 were, and in each of the two runs one server lacked a reading after it was due.
No reading was wrong. The likely cause is that all 32 reaches are pleaded into a ceremony at the same moment, each costing a station about 0.1 s of processor, and nothing makes a ceremony give way to an epoch.
It was not profiled. Before, on 8 cores, it missed only first epochs, so hearing pleas 10 s apart may have lined the reaches up.

**On separate machines.** An independent check ran one reach of `94b3e48` on 14 machines for 197 epochs, half of them among 14 `mixed` liars, through 16 power cuts, partitions, slow links, clock steps, emptied disks and four swaps.
No promise was broken in 284,900 answers. On `0ecfc54` it had found that a power cut during `basin swap` left the basin's files empty: they were never synced. It also found that a clock which runs ahead silences open streams, which stands.
