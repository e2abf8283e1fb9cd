# The runs behind the bytes and CPU

**The question.** Each saving was measured by itself, on a crowded machine. What do all of them gain together, and do they cost epochs?

All runs had a virtual AMD EPYC of 32 cores that ran nothing else, release builds with LTO, and data on tmpfs. So the gain of fewer syncs is not in these times.
Basins ran side by side, each in its own network namespace. [The manual](../../docs/performance.md#costs-targets-and-floors) sets the results against their targets and floors.

## Against the release

`eeadbe5` and `412b636f` alternately, each with its own `scripts/bench --reaches 1 --relays 1 --links cellular --warm-up 3 --epochs 18`, and seeds 3701 to 3703.
Each basin had two cores of its own; `mixed` and `patient` had four, `flood` six, and eight reaches eight. No epoch was missed, and no answer was wrong. The release has no `patient` liars.

| | Build | Station KB | Station ms | Witness ms a reach | Station MiB | Witness MiB |
|---|---|---|---|---|--:|--:|
| Healthy | Old | 15.6, 15.7, 15.7 | 10.6, 11.6, 11.4 | 34.6, 37.8, 36.9 | 13.8 | 15.3 |
| | New | 4.1, 4.1, 4.1 | 3.4, 3.6, 3.6 | 16.8, 17.9, 18.0 | 19.5 | 21.8 |
| Eight reaches | Old | 15.1, 15.2, 15.2 | 10.5, 11.2, 10.8 | 31.9, 34.2, 32.6 | 13.9 | 36.5 |
| | New | 4.1, 4.1, 4.1 | 3.3, 3.5, 3.7 | 18.3, 19.8, 20.4 | 20.1 | 44.0 |
| Three dead | Old | 15.1, 15.2, 15.1 | 10.6, 11.0, 10.8 | 35.9, 38.4, 37.2 | 13.7 | 15.4 |
| | New | 4.7, 4.9, 4.9 | 3.4, 3.7, 3.6 | 17.6, 19.1, 19.1 | 19.3 | 21.6 |
| Seven witnesses | Old | 22.7, 22.9, 22.6 | 12.4, 13.3, 12.8 | 36.4, 40.3, 37.8 | 13.9 | 15.1 |
| | New | 5.5, 5.9, 6.0 | 3.7, 4.1, 4.3 | 21.3, 22.9, 23.7 | 19.6 | 21.6 |
| 14 `flood` | Old | 32.3, 26.1, 30.7 | 14.5, 14.1, 14.2 | 178, 184, 178 | 13.6 | 18.1 |
| | New | 5.8, 5.8, 5.9 | 4.0, 4.2, 4.3 | 94, 99, 105 | 18.8 | 24.8 |
| 14 `mixed` | Old | 46.5, 41.6, 53.3 | 28.4, 28.8, 33.3 | 91, 124, 124 | 14.0 | 18.1 |
| | New | 7.6, 9.6, 7.5 | 5.6, 6.8, 5.9 | 48, 56, 43 | 18.9 | 24.9 |
| 14 `plead` | Old | 85.0, 94.1, 87.4 | 45.1, 50.3, 47.5 | 113, 126, 120 | 14.0 | 16.9 |
| | New | 3.9, 13.3, 14.9 | 3.2, 9.8, 11.4 | 18, 62, 75 | 19.4 | 22.7 |
| 14 `stall-signing` | Old | 19.5, 16.7, 16.7 | 14.1, 13.0, 12.5 | 38.7, 37.5, 36.7 | 13.6 | 15.4 |
| | New | 4.8, 5.0, 5.0 | 3.7, 4.0, 4.1 | 17.0, 18.3, 18.9 | 19.0 | 21.8 |
| 14 `patient` | New | 6.4, 6.7, 6.3 | 4.2, 4.7, 4.6 | 25.8, 28.0, 28.6 | 18.6 | 22.1 |

Memory is the median. Why the first `plead` run cost no more than a healthy one was not examined. These runs precede the commit "Let no plea wait an hour because others plead".

**A witness gains nothing from having more reaches.** Each of eight costs 0.61 of what it did, where one alone costs 0.49. The target was a third.

## With a page

One run each, at the same time, with `--warm-up 8 --epochs 72 --seed 3740`. No epoch was missed, and no answer was wrong.

| | Station KB | Station ms | Witness ms a reach | Its KB out, in | Station MiB, first and last |
|---|--:|--:|--:|---|---|
| `eeadbe5`, healthy | 15.97 | 10.41 | 34.2 | 103, 70 | 13.8, 14.0 |
| `b5ca0590`, healthy | 4.43 | 3.67 | 17.6 | 47, 39 | 19.6, 20.8 |
| Three dead | 5.06 | 3.53 | 16.7 | 43, 42 | 19.7, 20.7 |
| Seven witnesses | 6.18 | 4.08 | 22.0 | 93, 90 | 19.9, 21.1 |
| Four reaches on `field` | 5.52 | 3.97 | 19.5 | 51, 43 | 20.3, 21.4 |

So a page adds about 0.3 KB. A station's CPU is 0.35 of the release's here, which misses a third, and 0.31 to 0.32 in the short runs.

**Memory grew.** Halfway through, the median process had 1,676 KiB of its own and 12,360 of mapped files in the release, and now has 2,292 and 17,460.
Most of that came before the savings: among liars, `689981e8` had 2,048 and 16,740, and `73d38fe9` 2,272 and 18,228.
A station also gained 1.1 MiB during these six minutes, where it gained 0.2. No run was long enough to show where that ends.

## Did it cost epochs?

`689981e8` and `73d38fe9` ran at the same time, under the later one's script and proxy, with equal seeds (3711 to 3715, 3721 to 3725, 3731 to 3735).
Each run is 7 reaches and 44 epochs on `field`, among 14 `patient` liars. The five old basins shared 20 cores, and the five new ones 12. The machine was 44 to 67% idle.

| | Build | Late of 308 | p99 ms | Station KB | Station ms |
|---|---|---|---|---|---|
| Plain | Old | 2, 0, 0 | 4,406; 4,133; 3,956 | 31.7, 33.7, 35.3 | 25, 30, 32 |
| | New | 0, 0, 0 | 4,299; 4,066; 3,957 | 9.9, 10.6, 10.5 | 6.2, 7.5, 7.4 |
| Bursts of 10% | Old | 1, 0, 0 | 4,055; 4,110; 4,103 | 36.6, 35.8, 36.9 | 30, 32, 33 |
| | New | 1, 0, 0 | 4,106; 3,960; 3,960 | 10.7, 11.0, 10.9 | 6.5, 7.5, 7.5 |
| Bursts of 30% | Old | 3, 3, 3 | 4,575; 4,948; 4,852 | 45.1, 44.8, 45.3 | 38, 41, 41 |
| | New | 0, 1, 0 | 4,093; 3,995; 4,008 | 12.6, 11.7, 11.6 | 7.3, 7.9, 7.7 |
| New ports every 30 s | Old | 1, 3, 1 | 4,532; 4,424; 4,018 | 41.4, 38.1, 39.8 | 33, 32, 34 |
| | New | 0, 0, 0 | 3,881; 4,054; 4,130 | 11.6, 12.6, 11.4 | 6.9, 8.4, 7.7 |
| A restart in five epochs | Old | 2, 0, 0 | 4,133; 3,985; 4,014 | 36.5, 36.1, 34.3 | 29, 31, 29 |
| | New | 1, 1, 1 | 4,087; 4,308; 4,205 | 13.0, 12.5, 12.9 | 7.1, 8.0, 8.2 |

Restarts were the one worse row. One more run, of 12 reaches and 80 epochs at `b5ca0590`, had none late, a p99 of 3,994 ms, and 11.6 KB.
That build has the commit "Tell a restarted node of the open epoch at a page's end". The three late epochs were not examined, so the difference may be chance.

The checker counted four old answers and two new ones as wrong, in four runs. The first of each run was a station's 503 for `roster`, which it gives when it hears no quorum. The other two broke the same rule, and were not read.

## A simulated hour

`b5ca0590`, 14 liars, 720 epochs a reach, from seed 3700. No promise was broken, and no reading was out of range.

| Liars | Links | Late | p99 ms | Station bytes |
|---|---|--:|--:|--:|
| `plead` | `cellular` | 0 of 1,440 | 596 | 10,874 |
| `mixed` | `cellular` | 0 of 1,440 | 2,362 | 9,541 |
| `flood` | `cellular` | 0 of 720 | 1,043 | 9,228 |
| `patient` | `cellular` | 0 of 1,440 | 2,579 | 7,081 |
| `bad-dealer` | `cellular` | 0 of 1,440 | 684 | 4,495 |
| `mixed` | `field` | 0 of 720 | 3,108 | 10,999 |
| `patient`, and a lying witness | `field` | 1 of 720 | 4,386 | 13,362 |

## Two worse rows, repeated

The ten rows of [the sizing table](../../docs/sizing.md) ran at once, so 40 reaches were founded on 12 cores. Two figures were worse than at `0c560bc`.
`wired` among liars missed 17 of 600 epochs. The five that the checker listed were among a reach's first three, and two of those were never signed. And foundings on 4G took 13 to 17 s, not 7.

The wrong guess was the new limit on foundings at once. It is eight for each thread, and these basins had four reaches.
With four cores for each basin, and old and new at the same time, neither figure came back.

| Four reaches behind NAT | `689981e8` | `b5ca0590` |
|---|---|---|
| `wired`, 14 `mixed`: late, in nine runs of the first 14 epochs | 3 of 504 | 0 of 504 |
| The slowest epoch of each, ms | 1,215 to 2,559 | 883 to 921 |
| Founding on `cellular`, s | 8.7, 8.4, 7.7 | 7.6, 7.3, 7.4 |

Those runs had no swap. `scripts/bench-plans --links wired --seconds 180` has one, and ran on four cores a row with seeds 1 to 4. All 1,440 epochs of each row were on time.
Among liars the slowest took 0.9 to 1.1 s, and a station 8.2 to 8.9 KB. Without them it took 4.4 KB. The table keeps the worse run.
Its slowest epochs also rose since `0c560bc`, which had the earlier agreement: among liars from 3.0 to 4.1 s on `field` and from 7.9 to 12.3 s on `lte-m`, and without them from 0.8 to 1.9 s on `field`.

## Not measured again

The simulator's rows of 100,000 epochs, the orders, the crowds, the syncs, and anything on a real disk or on many machines.

## The builds behind `docs/performance.md`

| Figures | Commit |
|---|---|
| The baseline | `eeadbe5` |
| Bytes, the simulated hour, real processes without liars, and the further run with restarts | `b5ca0590` |
| CPU and memory | `412b636f` |
| The simulator's latencies | `788965e1` |
| Real processes among liars | `73d38fe9`. At `689981e8` the five rows had 2, 1, 9, 5 and 2 late, with p99 of 4,148, 4,102, 4,948, 4,523 and 4,014 ms |
| A day's orders | `e2dbb0b2` |
