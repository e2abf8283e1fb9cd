# Bug 1426: `calibrate fit` writes a wrong table from a flood's rise

**Found by** an independent test of the fixes to warnings and gauges.

**How it showed.** The river was still for two hours, rose by 2 m in two, and was still for two more. Newcomers with lags of 300 and 600 s got tables that were 131 and 315 mm off, with a `STEADY_MM` of 8 and 13, and no warning. Before the fix of bug 1261 the lags were found, and the tables were 46 and 21 mm off.

**Cause.** `best_lag` in `operate/calibrate/curve.rs` seeks no lag unless the river turns. The table's bends then take up the lag, so the residuals hide it.

**Fix.** The lag is sought on every record. Without a turn it is believed only if it straightens the table: it must take over 50 mm of bend out of it. To demand half of the bend, and 25 mm more, lost 4 true lags of 80. The worst of those 80 tables is now 72 mm off. A lag that noise has chosen straightens nothing. A gauge whose true table is strongly bent can still hide its lag on such a record.

**Test.** `test_a_rise_gives_no_wrong_table_of_a_gauge_with_a_lag`, in `interop/test_fit_of_a_rise.py`.
