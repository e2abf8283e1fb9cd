# Bug 1643: `calibrate fit` straightens a table that is truly bent

**Found by** an independent test of the second fixes to loggers, fits and notices.

**How it showed.** The river rose by 2 m between still waters. A gauge had no lag, and a true bend of 150 mm. In one of three noisy records its table was written 100 mm off. The other two were within 7 mm.

**Cause.** The fix of bug 1426. Without a turn, `best_lag` in `operate/calibrate/curve.rs` believes a lag that straightens the table. A lag that noise has chosen does so if the table is bent.

**Fix.** Open. Such a record cannot tell a lag from a bend, so `calibrate fit` now warns whenever the river moves and does not turn. To refuse the table was rejected: gauges with a true lag would get none from a rise, and the release fits those rightly.

**Test.** `test_known_issue_a_rise_gives_a_bent_table`, in `interop/test_fit_of_a_bent_table.py`.
