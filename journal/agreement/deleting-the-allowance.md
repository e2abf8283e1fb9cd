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
