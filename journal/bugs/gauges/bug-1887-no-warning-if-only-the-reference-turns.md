# Bug 1887: `calibrate fit` gives no warning if only the reference's record has a turn

**Found by** an independent test of the fix for bug 1643.

**How it showed.** The reference's record had a whole flood, and a newcomer's ended at the crest. Its table was up to 72 mm off in 15 fits, with no warning. With the whole flood in both records, it was within 9 mm.
A fall of 120 mm before a rise of 2 m also ends the warning, and gave a table 62 mm off.

**Cause.** `may_hide_a_lag` and `best_lag` in `operate/calibrate/curve.rs` look for a turn in the whole reference, and not in the time that was compared. Any turn of 100 mm is enough.

**Fix.** The turn is sought at the times of the station's own samples. A station without one gets no table. The whole command is refused only if the reference has none either, so one short record stops no other station's fit.

**Still open.** A small turn leaves an error: `known_issue_a_small_turn_gives_the_true_table`. A rule that the turn be a fifth of the range was built, and gained nothing. These are the worst errors of 25 fits each, with lags of up to 600 s, after a rise of 2 m in two hours:

| Fall since, at 72 mm an hour | 144 mm | 288 | 432 | 576 | 792 | 1,008 | 1,440 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Error | 38 mm | 49 | 56 | 51 | 47 | 53 | 12 |

Only a fall of most of the range ends the error, and to demand that would refuse days of a usual recession.

**Test.** `a_turn_counts_only_within_the_stations_record` in `operate/calibrate/curve.rs`.
