# Deleting the allowance for lateness

**The problem.** [The allowance](allowance-for-lateness.md) made epochs among liars quicker, and let three honest radios that are always slow lose their say. Fourteen liars then [set every reading](../bugs/agreement/bug-1160-slow-radios-let-liars-set-the-level.md), up to 100 mm out of range.
We had known that, and had taken it to be rare, because the radios of our model stall independently from epoch to epoch. A congested tower is slow for hours.

## The options

| Option | Why it lost or won |
|---|---|
| Keep the allowance, and wait anyway if the late reports could move the level by more than the gauges' noise | It was not built. The level could still be out of range by that much, and honest gauges differ by enough for liars to force most waits again |
| A larger allowance | It only puts the wrong readings off |
| **No allowance** | Liars that hold their reports back send the same messages at the same times as slow honest radios. So any rule that stops waiting for the first loses the second |

The overtime's rules stay, since they decide nothing about a report that comes by the last call.

## What it costs

These are the simulator's figures on `field` links, with five witnesses. "Before" is the manual of release 0.3.0, whose worst liars could force the wait in every fifth epoch. "After" is `0215ba2d`, in single runs of `FIRST_SEED=40000 scripts/bench-on-time`.

| Scene | Late before | Late after | p50 ms before | After | p99 ms before | After |
|---|--:|--:|--:|--:|--:|--:|
| Healthy | 0 of 2,400 | 0 of 160 | 329 | 325 | 1,019 to 1,238 | 800 |
| Three honest stations keep rebooting | 0 of 2,400 | 0 of 800 | 405 | 2,105 | 2,150 | 2,246 |
| `patient` liars | 0 of 6,000 | 3 of 12,000 | 393 | 2,102 | 2,258 to 2,369 | 3,740 |
| The worst liars | 6 of 204,000 | 4 of 12,000 | 379 | 2,104 | 3,310 | 3,742 |
| The same, and a dead witness | 8 of 204,000 | 5 of 12,000 | 505 | 2,234 | 3,550 | 3,941 |
| The same, and a lying witness | 8 of 204,000 | 5 of 12,000 | 505 | 2,232 | 3,490 | 3,937 |

So about 99.96% of epochs are on time among the worst liars, where 99.996% were. The runs are short, and the late epochs are the same five stalls in every row. The model's 11 and 25 in 100,000 lie within their intervals.
Honest faults pay too: two or more stations that keep rebooting, or are always slow, hold each epoch until their reports come or the last call passes.

The search for the liars' best schedule, the steep flood, the sleepers and the processor's costs were not run again.
