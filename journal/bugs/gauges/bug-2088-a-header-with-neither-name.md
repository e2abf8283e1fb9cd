# Bug 2088: a new header with neither name makes another column the level (open)

**Found by** an independent test of the fixes of bugs 1982 and 1983.

**How it shows.** A logger's new program appends `time,volts,stage_mm` or `Time (s),Volts,Level (mm)` below `seconds,level_mm,volts`. The station logs one bad row, and then reports the voltage as its level. A header that keeps just one of the names voids the rows below it, which is safe.

**Cause.** `Above::take` in `sensor/logger/headers.rs` takes only a line with `seconds` or `level_mm` for a header.

**A fix to try.** Below a line of two or more words without a number, void the rows if the level leaps at once.

**Test.** `test_known_issue_a_header_with_neither_name`.
