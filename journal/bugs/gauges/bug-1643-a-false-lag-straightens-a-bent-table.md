# Bug 1643: `calibrate fit` straightens a table that is truly bent

**Found by** an independent test of the second fixes to loggers, fits and notices.

**How it showed.** The river rose by 2 m between still waters. A gauge had no lag, and a true bend of 150 mm. In one of three noisy records its table was written 100 mm off. The other two were within 7 mm.

**Cause.** The fix of bug 1426. Without a turn, `best_lag` in `operate/calibrate/curve.rs` believes a lag that straightens the table. A lag that noise has chosen does so if the table is bent.

**Fix.** Such a record cannot tell a lag from a bend, so `calibrate fit` refuses it if the river moves by over 35 mm in five minutes. On a slower one it seeks no lag, and the search for a lag that straightens the table is gone.
A warning came first, since gauges with a true lag and a straight table were fitted rightly from a rise. But nothing in the record shows which gauges those are.

**Cost.** The operator must record until the river has turned by 100 mm.

**Test.** `test_a_rise_alone_is_refused` and `test_a_whole_flood_gives_the_true_table`, in `interop/test_fit_of_a_bent_table.py`.
