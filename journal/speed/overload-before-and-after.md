# Overload, before and after

**The problem.** A saturated witness stayed saturated, and a fault cost far more than calm. The benchmark also exaggerated: its quota froze a witness in every 20 ms, and left it a thread for each CPU.

**The result.** A forced wait is nearly as cheap as a healthy epoch, and reaches return much sooner after an overload. **The part of the capacity that is on time during an overload has not risen, and the spike among liars is only a tenth cheaper.**

## Mending the benchmark

`--short-of cpu` now shares a CPU with a busy loop, and starts the witness as on one core. The old way stays as `--short-of quota`.
The two ran alternately on the unchanged product, three times each, with 160 reaches on 32 cores. The quota gave 1% of the capacity in all three runs, and the shared CPU 42, 51 and 56%. **That difference is no gain.**

The quota's figure follows the number of threads: on 8 CPUs it is about 29%. And rivers that rise by 100 mm a minute are not yet in flood when the overload begins, so the runs below use 400.

## The runs

The old product (`c75257fe`) and the new (`e466f072`) ran alternately on an idle virtual EPYC of 32 cores, as release builds on tmpfs, with seeds 71 to 73. The scenes ran side by side, each on its own cores. The host held the new build's second run up for 58 s of CPU time. No answer was wrong.

```sh
scripts/bench-overload --reaches 128 --flooded-reaches 12 --rise-mm-per-min 400 --times 2 --epochs 16 --busy 0.75   # on 14 CPUs, and with --short-of quota on 8
scripts/bench-overload --reaches 32 --processes 10 --calm-epochs 8 --power-cut --epochs 8 --times                  # and with --lying-reaches 32
```

| | Old | New | Target | |
|---|--:|--:|--:|---|
| Of the capacity, % on time at twice the load | 52, 56, 52 | 41, 62, 50 | 55, and none under 40 | Missed |
| Under the quota | 29, 31, 25 | 33, 28, 29 | | |
| Floods, % on time in that overload | 100, 100, 95.8 | 97.9, 100, 100 | 99 | Met by the median, as before |
| Under the quota | 100, 100, 100 | 100, 98.4, 96.9 | | **Worse** |
| Reaches of 128 on time in the sixth epoch after it, at 75% busy | 46, 98, 100 | 128, 128, 128 | 90% | Met |
| Under the quota | 86, 66, 69 | 128, 97, 85 | | |
| A witness's ms for a healthy epoch | 9.1, 9.2, 10.4 | 8.8, 9.1, 9.1 | | |
| When liars force every wait | 11.5, 11.4, 13.1 | 10.2, 10.8, 10.2 | 1.25 times | Met: 1.12, from 1.25 |
| Its packets in | 218, 216, 215 | 105, 105, 101 | | |
| ms in the three epochs after a cut and a witness's death, honest | 11.6, 12.0, 12.3 | 10.7, 10.7, 11.1 | 1.3 times | Met: 1.18, from 1.30 |
| Among liars, where most reaches then cannot sign | 19.3, 19.0, 19.4 | 17.4, 19.3, 16.7 | 1.3 times | Missed: 1.71, from 1.68 |
| In the next eight epochs there | 17.4, 20.0, 18.4 | 13.1, 14.6, 14.4 | | |

[A waking](waking-ahead.md) costs about 1.9 epochs in one run, for a target of 1.6. It was 3.5 to 3.9. The scene of [a full link](a-full-link.md) could not run, because that machine lacked `nft`, so the rule's present constants have no figure.

An earlier pair of the same scenes had `2b1df502` as the new build, before starved reaches were parked at once and before the rule for links. It gave 60, 51 and 49% against 56, 54 and 50. Under the quota it gave 32, 28 and 35% against 31, 25 and 23, and all 128 reaches were back in all six runs. So the later changes may have slowed the return under a quota.

## What stands in the way

A waking costs half of what it did, yet no more reaches are on time. In the first run of the earlier pair the new rule began with 31 reaches and reached 44 only after ten epochs, so it gives up at the start what it gains later. Sixteen epochs are short beside that, and no longer overload was measured. Nothing yet drops the work of an epoch that is past its deadline.
The rule also did not stay small: `crates/node/src/parking` had about 750 lines beside its tests, and now has about 1,250.
