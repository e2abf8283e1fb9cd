# The floor after the overtime

**The problem.** In a steep flood, liars can hold an epoch until 3,950 ms (A3), and about one such epoch in ten was late. The target is 99.5% on time from the flood's first minute, with a range that is no weaker.
We had put the lateness down to liars who spoil the few attempts that still fit. That was mostly wrong.

## The floor

A signature takes 16 shares, and liars give none. So once the level is chosen, all 16 honest radios must answer. On `field` links half of all stalls last over 1.5 s.
`cargo run -p basin-adversary --example waits` gives the share of epochs in which some honest radio cannot answer by the deadline, if nobody spoils anything and nothing is lost:

| The wait ends at | Late, with a unanimous permit | Without one |
|--:|--:|--:|
| 1,875 ms | 0.011% | 0.025% |
| 2,675 ms | 0.06% | 0.10% |
| 3,075 ms | 0.6% | 2.2% |
| 3,525 ms | 3.9% | 6.3% |
| 3,950 ms | **8.2%** | 10.8% |

Nor can the level be chosen sooner. Late liars beside honest gauges that differ send the same bytes at the same times as late honest radios beside lies, and in that second case the right level depends on the late reports.
**So while a slow radio is awaited until 3,950 ms, and stations sign only the chosen level, 8% of the epochs that liars hold up are late.** No choice of signers changes that, and no rehearsal or parallel attempt.

Only the forfeit limits how many they hold up. Each liar gets three late epochs an hour. On an even slope it takes about seven liars to force the overtime, which allows six late epochs. Where the honest gauges have a gap one is enough, which allows 42.

## What closed part of the gap

These are the late epochs of the first minute of 36 floods, 432 epochs in all, on the same seeds. The liars keep clean records until they can force the overtime, and report at 3,850 ms.
The floor counts the epochs in which some honest radio could not have answered in time. By chance it is low on these seeds.

| Change | An even slope, 14 liars late | A gap, two liars late | Median ms above the floor |
|---|--:|--:|--:|
| Before | 58 | 58 | 153 |
| Every coordinator awaits the last precommit | 50 | 49 | 12 |
| Also, latecomers are called last | 25 | 45 | 12 |
| The floor | 13 | 13 | |

On 80 fresh floods, with liars that report at 3,900 ms, the two changes together took the first minute from 84.2% on time to 88.5% on the slope, and from 83.8% to 86.5% at the gap.
The 94% that we had reported before was against milder liars, who missed the overtime's end and spoiled too early.

- **No permit was unanimous after an overtime.** All five witnesses then begin at once, and four called with the first four precommits. A station kept that permit, and waited Δ for a rival.
- **Latecomers are called last,** but only among stations with the same record, and only in that epoch. If lateness outweighed a strike, known spoilers would be called before slow honest radios, and those would forfeit the overtime sooner.

What is left above the floor is up to one epoch a flood, which liars with clean records can spoil. Getting past 12 of them takes 13 round trips, and about eight fit.
We did not build parallel attempts. To make liars give up three of their number in each round trip takes 7 to 21 signing sets a round, and about 60 shares from each station. That is still six round trips, and any honest stall in that second undoes them.
Nor did we add repeats to the last trip, since five coordinators already call each station, and the median is 12 ms above the floor.

## Stand-ins: built, and taken out

At the last call, a missing station's report of the last epoch stood in for it (`57d0bfd4`, removed in `c4c70453`).
It was taken to have moved no further than the timely gauges, plus 50 mm. Liars cannot inflate that bound, which is the 15th lowest move. If the level was then known to within 100 mm, the witness bid it, with no overtime.

| The same 432 epochs | Late without stand-ins | With them |
|---|--:|--:|
| A gap, two liars late | 45 | 0, and a median of 2,262 ms |
| An even slope, 14 liars late after reporting high | 25 | 27 |

It lost for three reasons.

1. **It weakens the range.** If a stalled gauge that alone held the honest range open jumps in that epoch, and the timely ones do not, the level is out by as much as the jump. It is then a level that was in range five seconds earlier.
2. **It lets liars vote without reporting.** Beside three dead stations, the stand-ins of two silent liars outvote the honest for one more epoch.
3. **It misses the first minute all the same.** When nine or more are missing, the level that their stand-ins point to need not be sound for the reports that are left, so the overtime remains.

By that count it would leave about four late epochs an hour, and not 42. It is the cheapest way to 99.5% over the hour, for whoever accepts the first two.

## Not built

- **Shares for several levels, locked until the witnesses choose one.** Stations would sign each candidate during the overtime, as an adaptor signature that needs a secret of every witness. That alone beats the floor with the whole overtime.
  But uniqueness would rest on a new construction, it fails beside one dead witness, and the level could only be one of a few candidates.
- **Reading the gauges before the tick.** It makes the epochs count as on time, and gives a dam a level that is just as old.
- **A shorter overtime.** Until 2,675 ms it would meet the target and cover any single stall of `field`. Beside a tower that is slower than that, liars could then move the level by up to the tolerance.

## Why a dam does not go without

A dam needs no signature for a [bracket](../dams/dams-act-on-the-bracket.md), and 15 honest reports give one. In an epoch that is late it shows the last reading until the deadline, and then the bracket's level with quality 6.
[The manual](../../docs/performance.md#in-a-steep-flood) has the count.
