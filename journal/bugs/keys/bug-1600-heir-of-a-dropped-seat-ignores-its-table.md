# Bug 1600: heirs of dropped seats ignored their tables, and a level 300 m off was signed

**Found by** an independent test of the fix for bug 1012, which brought it.

**How it showed.** A calibrated reach of seven shrank to three, and every station was lost before the new sharing. All seven seats were rebuilt, with a table for each heir. The reach then signed 2,378 mm under its datum's name. Without the shrink, it signed 302,119 mm.

**Cause.** `Rosters::table` and `Change::gauges` in `roster/calibration.rs` know `SwapCalibrated`, and not `Reseat`. The roster lists the heir's table, so the heir awaits none, and `calibrated_mm` falls back to the raw stage.

**Fix.** Open. Match `Reseat` in both, and give no level if a listed table is not found.

**Test.** `test_known_issue_heirs_of_dropped_seats_use_their_tables` in `interop/test_dropped_seats.py`.
