# Bug 1641: a row with a column's name in it voids all rows below

**Found by** an independent test of the second fixes to loggers, fits and notices.

**How it showed.** One row had the quoted remark `"interval, seconds"`, and no row below it counted. Nor does any row of a logger with a unit column of `seconds`, or a parameter column of `Level mm`. The release reads these files.
Two that it refuses are silenced too: a repeated header with its row of units, `seconds,mm`, and a torn header that runs into a row.

**Cause.** The fix of bug 1420. `parts` in `sensor/logger.rs` takes any line with such a cell for a header, and `names_any` in `table.rs` splits inside quotes. A row of units is allowed only below a new header, not below a repeated one.

**Fix.** A line that holds a number is a header only if it names both columns and is no row under the header above. Nor is a torn header that runs into a Unix time. Units may follow a repeated header. A header that is repeated in another spelling begins no new part, so `998.000` keeps its meaning.

**Still open.** A line of words alone with a cell `seconds` looks like a header without levels, and voids the rows below: `test_known_issue_a_line_of_words_with_a_columns_name_costs_no_later_row`. The release refuses such a file.

**Test.** `test_a_columns_name_in_a_row_costs_no_later_row`, in `interop/test_loggers_of_mixed_rows.py`. `sensor/logger/habit_tests.rs` draws such files from seeds.
