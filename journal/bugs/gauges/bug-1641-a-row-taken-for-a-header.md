# Bug 1641: a row with a column's name in it voids all rows below

**Found by** an independent test of the second fixes to loggers, fits and notices.

**How it showed.** One row had the quoted remark `"interval, seconds"`, and no row below it counted. Nor does any row of a logger with a unit column of `seconds`, or a parameter column of `Level mm`. The release reads these files.
Two that it refuses are silenced too: a repeated header with its row of units, `seconds,mm`, and a torn header that runs into a row.

**Cause.** The fix of bug 1420. `parts` in `sensor/logger.rs` takes any line with such a cell for a header, and `names_any` in `table.rs` splits inside quotes. A row of units is allowed only below a new header, not below a repeated one.

**Fix.** Open. Try taking no line for a header if the header above it can read its time, and allowing units below a repeated header.

**Test.** `test_known_issue_a_columns_name_in_a_row_costs_no_later_row`, in `interop/test_loggers_of_mixed_rows.py`.
