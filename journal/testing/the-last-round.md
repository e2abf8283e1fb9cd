# The last round: what was checked, and what was not

Reviews of the last release found bugs 1 to 63. Testers who had written none of the code then ran the mended programs as separate processes, and found most of 64 to 99.
Each has [its entry](../README.md#bugs), with its cost.

**Most first fixes were broken by the next reader.** That was so for 4, 7, 8, 10, 13, 15, 19, 44, 46 and 50, and then for the fixes of 23, 66, 68, 69, 70, 78, 79, 82, 83, 84, 86, 91, 92 and 94.
No tester has yet come back from the consensus or the keys with nothing. So expect more there.

| Somebody else tried to break the fix | Bugs |
|---|---|
| By reading, or by their own tests only | 1, 3, 6, 12, 27, 30, 32, 33, 49, 57, 88, 89, 96, 97 |
| In the simulator only | 23, 92 |
| Not at all | 37, 55, 58, 62, 98, 99, and the last part of 15 and 21 |
| On real processes | The rest |

**Fuzzing.** On 4c8f7f8, `reach` and `siege` each ran for half an hour with no crash, on 3,362 and 16,068 inputs. `witness` found [bug 97](../bugs/agreement/bug-97-stale-attempts.md), and `station` [bug 98](../bugs/agreement/bug-98-overdue-overflow.md).
On 602eb38, `witness` ran for half an hour with no crash, on 25,909 inputs, and `station` found [bug 99](../bugs/disks/bug-99-page-before-pin.md) after 31,197 inputs.

**Fresh seeds.** 1,665 from 20270106, with 122,833 epochs, on 879a503. They found [bug 94](../bugs/clocks/bug-94-held-stations.md) and [bug 96](../bugs/orders/bug-96-overtaken-positions.md).
One of CI's seeds, 482, signed out of range on de39651. Its stations had heard no witness, so they reported only at 3.96 s, and the judge still counted those reports as in time. Since bug 94's fix such stations do not decide, and it passes.

`scripts/safeguards` took out every safeguard at c6bbe1e.

## The second batch

New testers, and those who mended the first batch's leftovers, found bugs 100 to 124. Two lost saved readings or the key through nothing but swaps of witnesses (114, 116).
Others then broke the first fixes of 15, 40, 51, 66, 105, 106 and 108, and the mark that narrows 66 brought 123 and 124. Three were undone: parts of 15, 40 and 51.
The last had let two levels be decided. So again no tester of the keys or the consensus came back with nothing.

| Somebody else tried to break the fix | Bugs |
|---|---|
| On real processes | 5, 16, 21, 37, 38, 46, 53, 54, 61, 65, 66, 68, 70, 77, 83, 94, 95, 100, 101, 103 to 112, 114, 116 to 122 |
| By reading, or in the simulator only | 11, 23, 48, 52, 58, 92, 102, 113, 123, and the liars' part of 5, 37 and 94 |
| Not at all | 35, and the last part of 58 and 66 |

**Other runs.** `scripts/slow-tests` passed on d8b2068. There `station` was fuzzed twice for half an hour with no crash, on 30,328 inputs in all, with spare processor time only.
The campaign's `long` tier, without its seven ordeals, passed 58 of 58 on a1dab95, with seed 1000.
**Four ordeals failed there,** and the other three were stopped: `ordeal-hoard`, `ordeal-mixed`, `ordeal-seven-witnesses` and `ordeal-13-bad-dealers`. Nothing was lost, falsely missed, signed twice or out of range.
But six epochs were late or missed, streams were late, one `latest` was an epoch old, and `roster` gave the 503 that has since been undone. All four shared three cores, and the recorders themselves stalled for up to 7.8 s.
The late epochs fell at the same two moments in all of them. That points to the machine, but does not prove it: they must be run on idle cores.
Each has since had three cores to itself: `ordeal-mixed` passed on 866c257, with the same seed. So did the other six, one at a time, on that code and with that seed.
Fresh seeds had no breach: 962 from 30000000 on d8b2068, with 74,142 epochs, and 1,171 from 33000000 on 8e08698, with 87,109.

## The third batch

New testers found most of bugs 125 to 152, and leads from the last batch gave the rest. Three lost shares for good, with no liar (131 to 133), and one had a signed epoch called `missed` after one flipped bit (127).
Others then broke the new fixes of 5, 15, 16, 21, 116, 125 to 127, 137, 138 and 141 to 145, and the second tries at 5, 21, 126 and 138, and the third at the last two. The first fix of 5 let a wrong level be signed from real gauges, within the bounds.
A part of 142's fix was undone, since it made `swap` fail where the contract says that it works. Real attempts at 19 and 44 failed, and their entries say how.
So again no tester of the keys or the consensus came back with nothing.

| Somebody else tried to break the fix | Bugs |
|---|---|
| On real processes | 5, 15, 16, 21, 24, 35, 51, 55, 68, 105, 115 to 117, 124 to 128, 130, 134 to 145, 147, 149 to 151 |
| By reading, or by their own tests only | 11, 23, 65, 129, 131 to 133, 146, 148 |
| Not at all | The last line of 138 |

**Other runs.** All 266 safeguards were taken out on 040011e, and four went unnoticed ([bug 146](../bugs/testing/bug-146-unnoticed-safeguards.md)). The 62 that this batch added or touched were taken out since, and each was noticed.
CI's thousand seeds found [bug 151](../bugs/agreement/bug-151-gap-under-an-unsigned-page.md) on 167a656. Fresh ones found [bug 152](../bugs/agreement/bug-152-unsettled-after-a-storm.md), which is open.

## The fourth batch

New testers found most of bugs 153 to 176, and leads from the last batch gave the rest. The worst had wrong clocks beside lost disks: a false `missed`, two signed readings and a forked log (156 to 158).
Plain changes of the stages left a flood with no warning (155), and a replaced authority's key could order an erasure (167).
Others then broke the new fixes of 154, 155, 157, 158, 162 to 164, 170 and 174, and the second tries at 155, 157 and 162. Several of those were regressions, and are mended but for the one that 155's entry names.
So no tester of the keys or the consensus ever came back with nothing, and more is likely to be there.

| Somebody else tried to break the fix | Bugs |
|---|---|
| On real processes | 126, 137, 138, 142, 154 to 160, 162 to 166, 168 to 174 |
| By reading only | 23, 152, 153, 161, the first part of 167 |
| Not at all | 175, the second part of 167, and the last change to each of 155, 157, 158, 164 and 174 |

**A million fresh epochs.** 14,000 seeds from 42000000 on cfdc19a had 1,014,584 epochs, and four breaches. All four were [bug 152](../bugs/agreement/bug-152-unsettled-after-a-storm.md), and pass since its fix. None lost a reading or gave a wrong answer.
So the million is of the code before this batch.

**The full basin,** with seed 2000. It asks for 32 idle cores. Every run is listed.

| Commit | Cores | Passed | Failed |
|---|---|---|---|
| cfdc19a | 8, of a busy machine | 15 of 19 | `flood`, `mixed`, `worst` and `plead`: a quarter to two thirds of the epochs were late or missed, and some servers still said `unknown` at the end. None was wrong |
| ef8da0d | 24, of a busy machine | `flood`, `mixed`, `worst` | `plead`: 9 of 782 epochs were late, those listed at one moment |

**Other runs.** `scripts/slow-tests` passed on 07b2f08. There `station` and `reach` were fuzzed for half an hour with no crash, on 39,328 and 3,243 inputs. `witness` found a flaw in [bug 158](../bugs/clocks/bug-158-second-vote-by-a-slow-clock.md)'s fix after 3,661.
Once that was mended, it ran twice for 1,000 s with no crash, on 23,590 inputs in all.
The campaign's `long` tier, without its ordeals, passed 58 of 58 on b07ca83, with seed 3000.
The safeguards that this batch added or touched were taken out. One went unnoticed, and the test that was written for it found the last gap in [bug 157](../bugs/clocks/bug-157-loss-dated-too-early.md)'s fix. It is noticed now.

## The fifth batch

New testers found 180 to 182 and 184 to 189, and the rest of 155, 157, 164, 174 and 175. Leads and fresh seeds gave 177 to 179 and 183. The tester of the keys and the consensus found nothing, for the first time.
Others then found regressions in the new fixes of 155, 164, 173, 179, 184 and 185. Those are mended, and one rule of 164 is undone. A last tester found no regression in the mends.

| Somebody else tried to break the fix | Bugs |
|---|---|
| On real processes | 155, 157, 164, 167, 173 to 182, 184 to 189 |
| By reading only | The last change to 155 and to 158 |

**Fresh seeds.** 13,275 from 45000000 on cae046e had 976,954 epochs, and three breaches: bug 183, a wider case of bug 38, and a fault of the judge.
Then 280,025 epochs on 51ded58, and 219,979 on the final code, had none. So no million is of the final code.

**On the final code** all seven ordeals passed, with seed 3000. `station`, `witness` and `reach` were fuzzed for a quarter of an hour with no crash, on 17,177, 10,469 and 1,526 inputs.

**The full basin** ran on 51ded58, with seed 2000, on 8 to 20 cores that builds and other tests shared. It asks for 32 idle ones. Of 15 scenarios, 11 passed. The other four were not run again.

- `basin-60-epochs` and `basin-kill-14-then-15`: five and six reaches had no key in time, while the machine's load was over 300.
- `basin-false-history`: reaches started late, and 49 epochs of 812 were late or missed. No answer was wrong.
- `basin-kill-all`: one station ended 14 s after its second restart, with nothing in its log. The cause is not known. Nothing was lost.

**`scripts/test` failed once,** on 51ded58 and 12 cores, which five ordeals of a higher priority shared at the end. In `settings` one reading was late.
In `three-witnesses-lie` one was signed 58 s late and 496 mm out of range, which is within the tolerance. Both epochs began within seconds of the longest stall in `basin-false-history`.
Honest stations that are starved beside 14 liars would explain it (known issue 59), but the records were lost before anybody traced it.
The test of bug 180 failed too. It paused the only witness, which can cost the epoch. It now delays that witness's answers instead, and still fails without the fix. Nobody else has checked that change.

**Not done.** The `full` tier on the final code and 32 idle cores; its `flood`, `mixed`, `worst` and `plead` last ran on ef8da0d. The rest of the `long` tier, and `scripts/slow-tests`, on this batch.

**Leads that nobody has run.** The narrow windows of bug 53, and the pace of a repair of parts, with 64 stations or on slow links. Booting the packaged units. A witness's name behind a resolver that hangs.
Repeated swaps from a machine that is one of the hosts put every newcomer there. `export` may write `missed` for future epochs if most servers that it reaches lie.
A newest record that is dated ahead seems to be from after every loss, so a witness without its mark may wait for too few on the next slot (C5). Evidence of equivocation is only in memory until it is scored.
Seen once each, and not traced: a reach with a period of 200 ms stayed `unknown` for two minutes on overloaded cores, and a stream through the cache waited over 30 s for a relay that hung. The second may have been [bug 185](../bugs/serving/bug-185-streams-stay-with-a-paused-relay.md).

**Leads that were run.** Offline `order move` and `order remove-witness` did not check that a live quorum remains: that is [bug 177](../bugs/orders/bug-177-an-order-that-leaves-no-quorum.md).
A reach cannot be handed back to the key that `init` made, since nothing prints a proof for an existing key. That is no bug. The refusal signs nothing, and whoever held that key can be given the reach under a new one.
A key whose line from `keygen` was kept is taken back. To take a former key with no proof would bring back bug 168, since replaced keys are to be destroyed.

## What the first batch cost

`6cf2866` → `602eb38`, alternately, three runs each of `scripts/bench --links … --reaches 2 --relays 1 --epochs 60 --warm-up 0`, eight rows at a time on four cores each.
A single figure is the median of the runs, but for the slowest epoch of all. Ranges are over the runs, and each run drew its own seed. Later commits were not measured.
Before and after, all 360 epochs of each row were on time, no answer was wrong, and no reading lay outside the honest range.

| Links | Faults in each reach | p50 ms | p99 ms | Slowest ms | Station KB, both ways | Station CPU ms | Witness CPU ms, for one reach |
|---|---|--:|--:|--:|--:|--:|--:|
| `cellular` | None | 516 → 529 | 531 to 667 → 547 to 684 | 675 → 691 | 15.2 → 15.2 | 7.3 → 8.7 | 29 → 31 |
| `cellular` | 3 dead | 797 → 810 | 810 to 956 → 2,719 to 2,728 | 962 → 2,893 | 14.9 → 16.0 | 7.0 → 8.7 | 31 → 34 |
| `cellular` | 14 `silent` | 808 → 822 | 1,108 to 1,803 → 2,720 to 2,728 | 1,808 → 2,731 | 15.2 → 16.4 | 7.0 → 9.4 | 28 → 32 |
| `cellular` | 14 `flood` | 808 → 2,716 | 1,034 to 1,122 → 2,739 to 2,860 | 1,368 → 3,022 | 15.7 → 29.3 | 7.1 → 10.9 | 134 → 150 |
| `cellular` | 14 `mixed` | 636 → 584 | 1,477 to 2,123 → 2,724 to 2,808 | 2,317 → 2,885 | 40.1 → 41.7 | 21.2 → 22.8 | 79 → 77 |
| `field` | None | 507 → 516 | 673 to 693 → 686 to 1,747 | 730 → 1,865 | 17.3 → 18.0 | 7.8 → 10.2 | 37 → 39 |
| `field` | 14 `silent` | 831 → 846 | 3,106 to 4,009 → 3,171 to 4,422 | 4,211 → 4,833 | 21.1 → 22.0 | 7.7 → 10.3 | 34 → 38 |
| `field` | 14 `mixed` | 672 → 724 | 2,695 to 3,548 → 3,931 to 4,342 | 4,397 → 4,420 | 44.9 → 51.6 | 21.8 → 30.5 | 86 → 101 |

- **Without faults** the p50 rose by about 10 ms. On `field` the p99 was 1.7 s in two runs of three, where it had been 0.7 s.
- **With faults on `cellular`** the p99 is now 2.7 to 2.9 s, where it was 0.8 to 2.1 s. That fits the wait for absent reports until the last call (A8), though no run isolated the cause.
- **`flood` costs most.** Its p50 was 2.7 s in two runs, and 836 ms in the third. A station's bytes nearly doubled.
- **The margin is thinner on `field`.** With `silent` liars the slowest epoch came 167 ms before its deadline, where it had been 789 ms. So few epochs cannot show that misses are rarer than about one in 120.
- **A station's processor time** rose by a fifth to a half, but for `mixed` on `cellular`, where the runs overlap. Its memory rose by 0.5 MiB.

## What the second batch cost

`d8b2068` → `a1dab95`, alternately, three runs each of 60 epochs, with two reaches, one relay and no warm-up, eight rows at a time on four cores each.
A single figure is the median of the runs, but for the slowest epoch of all and the count on time. Ranges are over the runs, and each run drew its own seed. Later commits were not measured.
Before and after, no epoch was late or missed, no answer was wrong, and no reading lay outside the honest range.

| Links | Faults in each reach | On time, of 360 | p50 ms | p99 ms | Slowest ms | Station KB, both ways | Station CPU ms | Witness CPU ms, for one reach |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `cellular` | None | 360 → 360 | 529 → 531 | 552 to 688 → 551 to 681 | 692 → 695 | 15.2 → 15.3 | 8.9 → 9.2 | 32 → 33 |
| `cellular` | 3 dead | 360 → 360 | 810 → 810 | 2,721 to 2,727 → 2,719 to 2,721 | 2,728 → 2,737 | 16.0 → 15.9 | 8.8 → 9.2 | 35 → 35 |
| `cellular` | 14 `silent` | 360 → 360 | 823 → 824 | 2,719 to 2,729 → 2,716 to 2,722 | 2,762 → 2,732 | 16.1 → 16.1 | 9.5 → 10.0 | 33 → 34 |
| `cellular` | 14 `flood` | 360 → 360 | 2,716 → 944 | 2,890 to 2,998 → 2,732 to 3,037 | 3,027 → 3,039 | 29.8 → 26.8 | 11.1 → 11.2 | 156 → 155 |
| `cellular` | 14 `mixed` | 360 → 360 | 546 → 696 | 2,730 to 2,733 → 2,752 to 2,921 | 2,818 → 3,015 | 42.6 → 44.7 | 24.8 → 25.1 | 85 → 96 |
| `field` | None | 360 → 360 | 524 → 513 | 1,703 to 1,980 → 1,740 to 1,785 | 2,019 → 2,640 | 18.3 → 18.0 | 10.3 → 10.7 | 41 → 42 |
| `field` | 14 `silent` | 360 → 360 | 830 → 842 | 3,183 to 3,730 → 3,593 to 4,252 | 4,364 → 4,444 | 23.2 → 23.5 | 10.5 → 11.0 | 39 → 41 |
| `field` | 14 `mixed` | 360 → 360 | 735 → 716 | 4,003 to 4,202 → 3,108 to 4,025 | 4,899 → 4,122 | 54.1 → 50.7 | 32.0 → 31.3 | 109 → 109 |

- **A station's processor time** rose by about 0.4 to 0.5 ms an epoch, or 4 to 6%, in the rows without `flood` or `mixed`. On `cellular` those runs do not overlap; on `field` they do. Its memory rose by 0.6 MiB, to about 13.
- **With `mixed` on `cellular`** the p99 was higher in every run, by about 20 to 190 ms. That row's p50 and witness time rose too, but their runs overlap: the p50 was 542 to 593 ms, and is 545 to 777.
- **The lower p50 under `flood` is no proven gain.** About half of its epochs or more take over 2 s, so the p50 jumps: it was 843, 2,716 and 2,719 ms, and is 837, 944 and 2,707. Of 360 epochs, 221 took over 2 s before and 173 after, and the runs overlap.
- **The rest is within the noise,** since the runs before and after overlap or touch. The one exception is small: a station without faults on `cellular` takes about 65 bytes more an epoch.
- **The margin is still thin on `field`.** The slowest epoch came 556 ms before its deadline, with `silent` liars. Before, it came 101 ms before, with `mixed`. These are single epochs, and show no gain. So few epochs cannot show that misses are rarer than about one in 120.

## What the third batch cost

`040011e` → `a17cbe6`, alternately, three runs each of 60 epochs, with two reaches, one relay and no warm-up, eight rows at a time on four cores each.
A single figure is the median of the runs, but for the slowest epoch of all and the count on time. Ranges are over the runs, and each run drew its own seed. Later commits were not measured.
Before and after, no answer was wrong, and no reading lay outside the honest range. **One epoch of 2,880 was late before, and one after.**

| Links | Faults in each reach | On time, of 360 | p50 ms | p99 ms | Slowest ms | Station KB, both ways | Station CPU ms | Witness CPU ms, for one reach |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `cellular` | None | 360 → 360 | 529 → 532 | 588 to 686 → 671 to 694 | 704 → 697 | 15.3 → 15.3 | 10.0 → 11.7 | 33 → 35 |
| `cellular` | 3 dead | 360 → 360 | 810 → 811 | 2,716 to 2,718 → 2,716 to 2,725 | 2,726 → 2,727 | 16.1 → 16.1 | 10.1 → 11.7 | 36 → 38 |
| `cellular` | 14 `silent` | 360 → 360 | 824 → 825 | 2,720 to 2,725 → 2,720 to 2,727 | 2,727 → 2,792 | 16.3 → 16.3 | 10.8 → 12.4 | 34 → 35 |
| `cellular` | 14 `flood` | 360 → 360 | 849 → 2,716 | 2,732 to 3,019 → 2,734 to 3,023 | 3,020 → 3,032 | 25.4 → 29.0 | 12.1 → 13.9 | 156 → 162 |
| `cellular` | 14 `mixed` | 360 → 360 | 561 → 583 | 2,737 to 2,758 → 2,731 to 2,741 | 2,833 → 2,744 | 46.2 → 39.7 | 26.4 → 25.1 | 94 → 87 |
| `field` | None | 360 → 360 | 514 → 511 | 1,692 to 1,975 → 1,698 to 2,032 | 2,596 → 2,325 | 18.4 → 17.9 | 11.3 → 12.7 | 42 → 42 |
| `field` | 14 `silent` | 359 → 359 | 829 → 852 | 3,410 to 3,677 → 3,140 to 4,179 | 5,704 → 5,164 | 22.9 → 23.6 | 11.6 → 13.1 | 41 → 41 |
| `field` | 14 `mixed` | 360 → 360 | 687 → 739 | 3,871 to 4,215 → 3,445 to 3,897 | 4,996 → 4,897 | 51.8 → 48.7 | 31.6 → 32.0 | 109 → 116 |

- **The deadline was missed on `field` with `silent` liars,** by 704 ms before (seed 2156510575) and by 164 ms after (seed 574776301). Both epochs were signed, and the judge counted each as a late answer. They were not traced, but their like in the simulator were ([bug 52](../bugs/agreement/bug-52-worst-liars-on-stalling-radios.md)). With `mixed` the slowest epoch came 4 ms before its deadline, and now 103 ms. These are single epochs, and show no gain.
- **A station's processor time** rose by 1.4 to 1.7 ms an epoch, or 12 to 17%, in the rows without `mixed`. Those runs do not overlap. Its memory rose by about 0.5 MiB, to about 14.
- **The first keys came about a second later:** after 6.5 s, where it was 5.4 s, as the median of all rows and runs.
- **With `silent` liars on `field`** the p50 rose by about 20 ms, and a station's bytes by 3%. Those runs do not overlap.
- **`flood` may cost more.** Its p50 was 838, 849 and 2,715 ms, and is 2.7 s in all three runs. Of 360 epochs, 165 took over 2 s before and 218 after, but those runs just overlap, and the second batch's runs gave 221 and 173. A station's bytes were higher in every run: 25.0 to 28.5 KB, and now 28.7 to 29.7.
- **The rest is within the noise,** since the runs before and after overlap. No run isolated the cause of any rise.

## What the fourth batch cost

`cfdc19a` → `b07ca83`, alternately, three runs each of only 20 epochs, with two reaches, one relay and no warm-up, eight rows at a time on four cores each.
A single figure is the median of the runs, but for the slowest epoch of all and the count on time. Ranges are over the runs, and each run drew its own seed. Later commits were not measured.
Before and after, no epoch was late or missed, no answer was wrong, and no reading lay outside the honest range.

| Links | Faults in each reach | On time, of 120 | p50 ms | p99 ms | Slowest ms | Station KB, both ways | Station CPU ms | Witness CPU ms, for one reach |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `cellular` | None | 120 → 120 | 532 → 530 | 549 to 675 → 550 to 687 | 675 → 687 | 15.3 → 15.3 | 11.4 → 11.2 | 33 → 34 |
| `cellular` | 3 dead | 120 → 120 | 812 → 812 | 2,721 to 2,881 → 2,717 to 2,872 | 2,881 → 2,872 | 17.7 → 17.6 | 11.7 → 11.6 | 38 → 38 |
| `cellular` | 14 `silent` | 120 → 120 | 822 → 823 | 2,721 to 3,021 → 2,730 to 3,030 | 3,021 → 3,030 | 18.0 → 17.3 | 12.4 → 12.2 | 34 → 34 |
| `cellular` | 14 `flood` | 120 → 120 | 2,715 → 2,715 | 2,729 to 2,774 → 2,728 to 2,997 | 2,774 → 2,997 | 29.2 → 28.0 | 13.5 → 13.1 | 159 → 157 |
| `cellular` | 14 `mixed` | 120 → 120 | 583 → 695 | 2,729 to 3,032 → 2,733 to 2,904 | 3,032 → 2,904 | 40.4 → 46.0 | 26.0 → 28.3 | 94 → 102 |
| `field` | None | 120 → 120 | 501 → 518 | 661 to 2,290 → 1,739 to 2,256 | 2,290 → 2,256 | 18.6 → 18.7 | 12.9 → 12.7 | 42 → 42 |
| `field` | 14 `silent` | 120 → 120 | 850 → 847 | 2,734 to 3,380 → 2,808 to 4,598 | 3,380 → 4,598 | 24.9 → 23.9 | 13.2 → 12.9 | 42 → 41 |
| `field` | 14 `mixed` | 120 → 120 | 735 → 663 | 2,724 to 3,450 → 3,775 to 4,472 | 3,450 → 4,472 | 50.2 → 54.8 | 32.3 → 36.2 | 96 → 108 |

- **These are very few epochs,** a third of the third batch's. A run's p99 is just its slowest epoch, and a row with no miss cannot show that misses are rarer than about one in 40. So they do not show that the third batch's late epoch is gone, and the two tables do not compare directly.
- **The slowest epochs on `field` with liars may have got slower.** Five of the six runs had an epoch over 3.7 s, and none did before. With `mixed` the runs do not overlap. The slowest came 402 ms before its deadline, with `silent` liars. But these are single epochs, the third batch's longer runs had slower ones, and about as many took over 2 s: 51 of 240, before and after.
- **Without faults on `field`** the p50 rose by 17 ms. Those runs just fail to overlap: 499 to 515 ms, and now 517 to 523.
- **The rest is within the noise,** since the runs before and after overlap, but that a station took 2 to 3% less processor time among `silent` liars. It still takes about 14 MiB, and the first keys come after about 6.4 s. No run isolated the cause of any change.

## What the fifth batch cost

`cae046e` → `07e3019`, alternately, three runs each of 40 epochs, with two reaches, one relay and no warm-up, eight rows at a time on four cores each.
A single figure is the median of the runs, but for the slowest epoch of all and the count on time. Ranges are over the runs, and each run drew its own seed. Later commits were not measured.
Before and after, no answer was wrong, and no reading lay outside the honest range. **No epoch of 1,920 was late before, and one was after.**

| Links | Faults in each reach | On time, of 240 | p50 ms | p99 ms | Slowest ms | Station KB, both ways | Station CPU ms | Witness CPU ms, for one reach |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `cellular` | None | 240 → 240 | 536 → 536 | 680 to 703 → 562 to 703 | 703 → 703 | 15.3 → 15.3 | 12.5 → 12.3 | 38 → 37 |
| `cellular` | 3 dead | 240 → 240 | 815 → 816 | 2,723 to 2,739 → 2,724 to 2,744 | 2,739 → 2,744 | 16.3 → 16.5 | 12.7 → 12.4 | 41 → 40 |
| `cellular` | 14 `silent` | 240 → 240 | 825 → 826 | 2,726 to 2,728 → 2,724 to 3,078 | 2,728 → 3,078 | 16.6 → 16.6 | 13.3 → 13.4 | 39 → 39 |
| `cellular` | 14 `flood` | 240 → 240 | 2,718 → 2,722 | 2,757 to 3,003 → 2,734 to 3,024 | 3,003 → 3,024 | 28.4 → 32.2 | 15.0 → 15.2 | 177 → 175 |
| `cellular` | 14 `mixed` | 240 → 240 | 583 → 560 | 2,767 to 3,033 → 2,729 to 2,785 | 3,033 → 2,785 | 41.2 → 40.1 | 27.3 → 26.9 | 87 → 88 |
| `field` | None | 240 → 240 | 525 → 509 | 1,830 to 2,279 → 754 to 1,731 | 2,279 → 1,731 | 18.9 → 17.8 | 14.3 → 13.7 | 48 → 46 |
| `field` | 14 `silent` | 240 → 240 | 832 → 840 | 3,469 to 4,446 → 3,773 to 4,639 | 4,446 → 4,639 | 23.3 → 23.5 | 14.6 → 14.4 | 48 → 47 |
| `field` | 14 `mixed` | 240 → 239 | 772 → 705 | 2,769 to 4,064 → 3,896 to 5,235 | 4,064 → 5,235 | 65.5 → 52.6 | 43.8 → 36.9 | 158 → 120 |

- **The deadline was missed on `field` with `mixed` liars,** by 235 ms (seed 3433942551). The epoch was signed, and the judge counted it as a late answer. It was not traced. It looks like [bug 52](../bugs/agreement/bug-52-worst-liars-on-stalling-radios.md), but no table above has a late epoch in this row, and one epoch can neither blame this batch nor clear it. The machine's host was busiest in that run, though the row's proxy lagged by 11 ms at most. About as many of the row's epochs took over 2 s: 51 before, and 49 after.
- **`flood` may cost more.** A station's bytes were higher in every run: 27.4 to 29.3 KB, and now 30.7 to 32.4. So was the count of epochs over 2 s: 132 of 240 in all, and now 171. That is 71%, where the second and third batches saw 46 to 61%.
- **The lower figures on `field` are no proven gain.** Without faults the p50, the p99 and the bytes were lower in every run, and with `mixed` a station's bytes and processor time. But the seed draws the stalls, and three runs against three fail to overlap by chance in one comparison of ten.
- **The rest is within the noise,** since the runs before and after overlap. A station still takes about 14 MiB. No run isolated the cause of any change.
- **These are few epochs.** A run's p99 is just its slowest epoch, and a row with no miss cannot show that misses are rarer than about one in 80. Processor times do not compare with the fourth batch's table, which was measured at another time.
