# Bug 200: stations that missed a calibration got the old scale signed

**Found by** an independent test of the connectors.

**How it showed.** Sixteen stations were cut off for 9 s across a calibration. The reach signed 3,015 mm for 103,015.

**Cause.** A report did not say which table had made it, and witnesses counted it under their own roster.

**Fix.** A report signs its scale, and counts only on that. A witness keeps a report on another scale aside, in case it learns of that calibration later. A relay drops the reports that it took before it knew of one. See `scales.md`.

**Tests.** `o11_stations_that_have_missed_a_calibration_do_not_count`, and `reports_that_were_taken_before_a_calibration_was_known_count_no_more`.

**Cost.** Such stations count as out. A calibrated reach's report is about 6 bytes longer.
