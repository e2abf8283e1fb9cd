# Bug 1600: heirs of dropped seats ignored their tables, and a level 300 m off was signed

**Found by** an independent test of the fix for bug 1012, which brought it.

**How it showed.** A calibrated reach of seven shrank to three, and every station was lost before the new sharing. All seven seats were rebuilt, with a table for each heir. The reach then signed 2,378 mm under its datum's name. Without the shrink, it signed 302,119 mm.

**Cause.** `Rosters::table` and `Change::gauges` in `roster/calibration.rs` know `SwapCalibrated`, and not `Reseat`. The roster lists the heir's table, so the heir awaits none, and `calibrated_mm` falls back to the raw stage.

**Fix.** Both now ask `Change::newcomers_gauges`, whose match has no wildcard, so a new kind of change does not compile until it is named there. If the roster lists a table that is not found, the station reports nothing. No other match on `Change` had left `Reseat` out, and the Python client reads no changes.

**Test.** `test_heirs_of_dropped_seats_use_their_tables` in `interop/test_dropped_seats.py`. `k9_heirs_of_dropped_seats_report_by_their_tables` has the same scene in the simulator.

**Cost.** None.
