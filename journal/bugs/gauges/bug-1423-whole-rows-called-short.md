# Bug 1423: whole rows without the last column never count

**Found by** an independent test of the fixes to warnings and gauges.

**How it showed.** Under `seconds,level_mm,volts`, a logger kept only its newest row, without volts. Another stopped writing volts after 120 rows. Neither gave a report, though both did before the fix of bug 1306.

**Cause.** `usual_width` in `sensor/logger.rs` goes by the header and the first 100 rows, and the header wins a tie.

**Fix.** Open. Go by the neighbouring rows, and by the file's earlier versions if it has one row.

**Test.** `test_known_issue_whole_rows_without_the_last_column_count`, in `interop/test_gauge_mishaps.py`.
