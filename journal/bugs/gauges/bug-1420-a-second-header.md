# Bug 1420: a logger's rows below a new header are read by the old one

**Found by** an independent test of the fixes to warnings and gauges.

**How it showed.** A logger got a new program, and appended the header `seconds,volts,level_mm` to its file. The station then gave 12 mm for 3,412 mm. With `level_cm` it gave 341 mm. Before the fix of bug 1304 the file was refused.

**Cause.** `read` in `sensor/logger.rs` leaves the header out as one bad row.

**Fix.** Open. Take the columns of a row that names `seconds` or `level_mm`, or count nothing below it.

**Test.** `test_known_issue_rows_below_another_header_give_no_false_level`, in `interop/test_gauge_mishaps.py`.
