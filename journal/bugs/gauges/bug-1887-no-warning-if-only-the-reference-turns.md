# Bug 1887: `calibrate fit` gives no warning if only the reference's record has a turn

**Found by** an independent test of the fix for bug 1643.

**How it showed.** The reference's record had a whole flood, and a newcomer's ended at the crest. Its table was up to 72 mm off in 15 fits, with no warning. With the whole flood in both records, it was within 9 mm.
A fall of 120 mm before a rise of 2 m also ends the warning, and gave a table 62 mm off.

**Cause.** `may_hide_a_lag` and `best_lag` in `operate/calibrate/curve.rs` look for a turn in the whole reference, and not in the time that was compared. Any turn of 100 mm is enough.

**Fix.** Open. Look for the turn among the pairs, and compare it with their range.

**Test.** None yet. `demand_the_true_table` in `interop/test_fit_of_a_bent_table.py` shows it if the seated stations' records go on through a fall.
