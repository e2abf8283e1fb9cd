# Scoring by medians of differences

**The problem.** Bugs 171, 172, 175 and 189 had one cause. One bad report moves a mean without limit, and one long hole voids it. So each kind of
glitch had an excuse, and each excuse hid a fault. Separately, a gauge stuck 6 m low on a sloping reach was signed as `sound`, because no gauge could be judged.

**The rule.** Subtract first, then take ranks: `crates/reputation/src/curve.rs`. Six rules went: bridged holes, lone glitches, held measurements, doubted
stretches, the means, and the rule of ranges. `curve.rs` went from 271 lines to 186. The six expected failures of those bugs now pass.

## Trials

Eight recorded floods were played to 30 gauges, five minutes from first to last, with a seed that had not been used in tuning. A quarter of the trials each were
smooth, stepped, noisy by 100 mm, or quickening, fading and wandering. Three in four had 14 liars, silent or 10 m off. "Dirty" gauges all glitch, and most repeat
measurements and lose reports. Both rules saw the same 320 trials of each row.

| Trials in which | Means | Medians |
|---|--:|--:|
| A sound gauge is flagged: clean, steepest hours | 0 | 0 |
| Dirty, any hour | 233 | 0 |
| Dirty, steepest hours | 256 | 1 |
| Bug 171's gauge is flagged | 272 | 320 |
| Bug 172's gauge is flagged | 1 | 320 |
| A drift of 10 mm a minute is flagged in 30 minutes (in 45) | 320 (320) | 300 (320) |
| The same, steepest hours | 314 (320) | 285 (319) |

## What it costs

A page's scores took 20 to 150 ms at the median and up to 890 at p99, where they took 4 to 9. Those are wall times on an overloaded machine. So the machine hands the
driver a `Review`, and a thread at niceness 10 answers with an event. Slices on the protocol's thread were considered: on a slow station one slice would still take most of Δ.

## `not judged`

A gauge is now `sound` only on evidence. Stored pages and the digests of records depend on a score's bytes, so the new verdict is a third value of the byte that held `equivocated`.

- **A wrong guess:** that "near 14 others" is evidence. In one span a long lag leaves nothing to compare, so every gauge is near. The lag must leave 31 reports.
- **Another:** that this was enough. A gauge 200 mm low passed as a fading wave, and was `sound` on the first page and `drifting` on the second. It must also be seen to be close to one.
- In the stations' median, a fault counts as "not sound". Otherwise 8 stations that flag a gauge and 8 that cannot judge it would let 14 liars call it sound.

## Tests that changed

These demanded a flag sooner than a rule that forgives 30 wrong reports can give one. Each asserts the same verdicts as before.

| Test | Was given | Is given |
|---|--:|--:|
| `each_fault_has_its_name`, and the two `liars_cannot_…` tests of framing | 1 span | 2 |
| `a_gauge_that_flips_between_wrong_levels_…` | 1 | 3 |
| `a_gauge_that_is_often_wrong_for_a_measurement_…` | 3 | 7 |
| `a_drift_shows_…_ten_times_as_fast` | 30 minutes | 36 |
| `a_stuck_a_dead_and_a_drifting_gauge_are_named_…`, which now also demands `not judged` on the first page | 1 page | 2 |
