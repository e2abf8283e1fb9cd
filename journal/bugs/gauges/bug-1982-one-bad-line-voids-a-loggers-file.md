# Bug 1982: one bad line that names a column voids the rest of a logger's file

**Found by** an independent test of the fix for bug 1885.

**How it showed.** After each of these lines the station reported nothing, however many sound rows followed. Before that fix, each cost itself alone. `@` stands for a Unix time.

| Header | Line |
|---|---|
| `seconds,level_mm,volts` | `seconds,lev@,ERR,12`, `seconds,levsec@,1000,12` or `seconds,lev@,1000,12,restart`: a torn header before a row |
| The same | `interval,seconds,60`: a logger's remark |
| `seconds,parameter,level_mm` | `,Level mm,1000`: a row without its time |
| `parameter,seconds,level_mm` | `Level mm,17Level mm,@,1000`: a row that a power cut has torn |

traces.md says that a bad row costs that row alone, and that a torn copy of the header that is joined to a row is no header.

**Cause.** `has_a_row` in `sensor/logger/headers.rs` counts only numbers before the name, and only a sound row after a torn header. The line becomes a header that lacks a column.

**Fix.** A line with one name is no header if the next row disproves it: the line has a Unix time near that row's, the row has a name in the same place, or the line has a number and puts `seconds` where the row has no time. Without such evidence it still voids the rows below.

**Test.** `test_a_bad_row_with_a_name_costs_no_later_row` in `interop/test_loggers_lines_like_headers.py`, and `two_torn_headers_and_a_bad_row_cost_no_later_row` in `sensor/logger/habit_tests.rs`.
