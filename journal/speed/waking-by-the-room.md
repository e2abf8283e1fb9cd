# Waking by the room

**The problem.** Overloaded witnesses had half of their capacity on time, and came back slowly. They could not see that a quota had grown, and then woke every reach at once.
After a power cut beside a witness's death, reaches that could not sign kept the places of those that could.

**The targets are still missed.** The return is steady now, but takes eight or nine epochs with reaches of 16 stations, and over twelve with reaches of 30, where two are wanted. At twice the load, the part on time has not risen, and may have fallen.
**With reaches of 30, [a tenth of the capacity or less](#both-rules-in-release-builds) is on time at the median, under either rule.**

Up to [the release builds](#both-rules-in-release-builds), each figure is one run of `scripts/bench-overload --stations 16 --processes 8` on six cores of a crowded machine, where a witness had 0.1 to 0.3 of a core.
The old rule ran in a release build and the new one in a development build, each against its own calm cost. A run of both in one build was spoiled by the machine's other work.

## Where the capacity goes

A probe counted each reach's thread time by the epochs since its waking.

| An epoch of a reach | Thread ms | Packets in |
|---|--:|--:|
| Served, in calm | 6 | 60 |
| The first after a waking | 23 | 250 to 320 |
| The second | 13 | 150 |
| The third | 7 to 9 | 80 to 100 |
| Parked | 0.2 | 6 |
| Served, while the quota is used up | 9 to 12 | 110 to 130 |

So **a waking costs about 4.4 epochs more,** and a turn of three epochs costs seven or eight. No one message dominates: the exchange of the time, the last call, the consensus on the gap and the kept reports each take a part.

- With a turn for each reach in every 22 epochs, even the best places leave **64% of the capacity on time at twice the load, and 60% at ten times.** Four fifths need a cheaper waking, or rarer turns.
- A witness that is 75% busy needs about five epochs of its spare CPU to wake three fifths of its reaches. No rule for the places can return in two.

The two `known_issue_` tests in `node/src/parking/tests.rs` do those sums.

## What changed

- The witness reads its quota and its CPUs from the system, and adds places for half of the CPU that it leaves unused. It presumes a growing supply only after a limit that the system does not show has misled it.
- It parks once reaches have waited through three reviews. It used to wait three periods, in which the last reaches got no thread and their stations hung up.
- Reaches that were late go last on the threads. Stuck reaches go by how long they have been late, and their turns take no place from a reach that signs.
- The pool sorts a reach once, as it falls due, and no longer scans all that wait. That gain was not timed.

| 128 reaches, `--times 2 --busy 0.75` | Of the capacity | On time in the eight epochs after |
|---|--:|---|
| The old rule | 47% | 31 37 63 65 61 67 75 78 |
| Waking by the room | 48% | 44 64 78 85 106 118 126 128 |
| Also parking early, **which is kept** | 41% | 42 56 69 86 92 108 111 120 |
| That, and the commit "Give places up while a witness has no CPU left" | 33% | 42 57 69 86 97 111 117 114 |
| That, and the commit "Cut the places at once to the reaches that keep up" | 37% | 51 62 74 85 95 104 109 120 |

The last of those brought the median reading from 1,246 ms to 330, but had fewer on time.

With `--reaches 64 --lying-reaches 32 --power-cut --busy 0.9`, 40 reaches can still sign.

| Rule | Honest reaches' epochs on time | On time in each epoch |
|---|--:|---|
| The old one | 73% | 40 18 21 23 25 24 26 28 30 30 33 34 38 38 38 38 |
| The new one, parking after three periods | 82% | 34 27 32 23 21 27 32 33 35 36 37 37 39 39 40 40 |
| Parking early, **which is kept** | 78% | 34 19 14 13 18 20 26 33 39 40 40 40 40 40 40 40 |

Parking early dips deeper, because the stuck reaches are not yet known. It is kept for the sake of large witnesses, where starved reaches' peers all dialled again. That gain has not been measured.

## Both rules in release builds

Commit `ba0b8a80` has the old rule, and `1fda6392` the new one. They ran **at the same time,** each on 13 cores of an otherwise idle virtual AMD EPYC of 32, and changed sides after each run.
The newer commit's checker judged both, and found no wrong answer. The data were on tmpfs.

```sh
taskset -c 0-12 scripts/isolated scripts/bench-overload --bin DIR --reaches 160 --warm-up 3 --times 2 --epochs 16 --busy 0.75 --recovery-epochs 12
```

That is five witnesses and reaches of 30. In calm all epochs were on time, and the first witness took 0.25 to 0.27 of a core. So it had about 0.13 in the overload, which would serve 80 reaches.

| Rule | Run | Of the capacity | On time in each epoch of the overload | On time after it | In each of those epochs |
|---|--:|--:|---|--:|---|
| Old | 1 | 8% | 28 7 1 0 3 1 1 2 3 5 5 8 10 11 10 10 | 22.1% | 8 11 19 29 29 35 39 43 45 48 55 63 |
| | 2 | 10% | 22 10 4 0 2 4 4 5 6 7 9 10 11 10 11 16 | 15.3% | 14 14 17 16 21 21 23 27 29 35 36 41 |
| | 3 | 12% | 25 11 7 1 3 5 5 7 7 9 8 9 11 11 13 16 | 23.0% | 17 16 26 29 31 33 38 39 43 52 58 60 |
| New | 1 | 10% | 30 10 3 1 1 1 2 6 8 9 9 7 8 9 10 10 | 49.1% | 19 35 47 60 65 73 88 94 106 109 119 127 |
| | 2 | 5% | 25 9 2 0 0 0 0 1 0 3 1 3 2 4 3 5 | 31.1% | 8 15 18 27 36 41 54 62 75 80 87 94 |
| | 3 | 6% | 23 11 5 0 0 0 0 0 1 4 3 4 6 7 4 7 | 33.6% | 8 15 24 34 40 50 55 67 76 80 96 101 |

- **Both rules collapse.** The medians are 10% of the capacity for the old one and 6% for the new, and the ranges overlap. The witness used its whole quota meanwhile. Why this is so far below the runs with 16 stations was not found.
- **The new rule returns faster in every run,** but neither is back after a minute.
- **The new rule stays.** Over both spans it had 721 epochs on time (655 to 1,066), and the old one 529 (425 to 590). A longer overload could reverse that.

### After a cut with little CPU

Four witnesses of 16 reaches shared one core with two busy loops, and lost their stations for 15 s. Only `1fda6392` ran, three times, on three otherwise idle cores.

| Of their share, used in calm | On time in calm | On time in each epoch after the cut | From the fourth on |
|--:|---|---|--:|
| 84% | 16 16 | 5 4 5 4 7 7 9 11 14 16 16 16 16 16 | 75% |
| 76% | 16 16 | 3 3 4 4 3 3 4 7 9 11 11 15 15 16 | 56% |
| 92% | 16 16 | 5 5 6 6 6 6 7 8 9 10 10 11 11 13 | 55% |

They missed nothing in calm, but **all three runs fall short of the 80% that is wanted** from the fourth epoch on.

## Wrong guesses

- That the rule for the places lost the capacity. The turns do, and the resending at a witness whose quota is used up.
- That one controller could serve for CPU, link and disk. The CPU's room can be measured and theirs cannot, so both controllers stay.
- That the threads' delay shows a quota. They were 10% busy at 85% of it.

## What is open

- Four witnesses that share one core with other programs, at 75% of their share, missed epochs of 16 reaches even in calm in two runs of two. Those had the cut that was then removed, and the machine was overloaded.
  The old rule kept up in calm in its one run. On idle cores the new one [kept up in calm too](#after-a-cut-with-little-cpu), but came back slowly after a cut. The old one was not run there.
- For 25 s after parking a hundred reaches, a witness used all its quota on the 19 that were left. The cause was not found.
- Waking a little before the tick might spare the first epoch its exchange of the time. It was not tried.
- A short link and ten times the load were not measured again.
