# Bug 1420: a logger's rows below a new header are read by the old one

**Found by** an independent test of the fixes to warnings and gauges.

**How it showed.** A logger got a new program, and appended the header `seconds,volts,level_mm` to its file. The station then gave 12 mm for 3,412 mm. With `level_cm` it gave 341 mm. Before the fix of bug 1304 the file was refused.

**Cause.** `read` in `sensor/logger.rs` leaves the header out as one bad row.

**Fix.** The file is cut above each line that names `seconds` or `level_mm`, and each part is read by its own header. A part whose header lacks a column does not count. A repeated header that a power cut has torn, or joined to a row, changes nothing.

**Test.** `test_rows_below_another_header_give_no_false_level`, in `interop/test_gauge_mishaps.py`.
