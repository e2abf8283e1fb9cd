# Bug 2088: a new header with neither name makes another column the level

**Found by** an independent test of the fixes of bugs 1982 and 1983.

**How it showed.** A logger's new program appends `time,volts,stage_mm` or `Time (s),Volts,Level (mm)` below `seconds,level_mm,volts`. The station logs one bad row, and then reports the voltage as its level. A header that keeps just one of the names voids the rows below it, which is safe.

**Cause.** `Above::take` in `sensor/logger/headers.rs` takes only a line with `seconds` or `level_mm` for a header.

**Fix.** Any line that may be a header leaves the columns in doubt, and the next row must bear them out. See [the design](../../gauges/columns-in-doubt.md).

**Test.** `test_a_header_with_neither_name`. `the_level_is_never_another_columns` in `sensor/logger/mishap_tests.rs` draws such headers.
