# Bug 1885: a logger's new header is overlooked, and another column is reported as the level

**Found by** an independent test of the fix for bug 1641.

**How it showed.** Below `seconds,level_mm,volts` a logger appended `seconds,temp_2105123456,level_mm`. The station reported the temperature, 17 mm, for a level of 3,410 mm. A column `rain 8" gauge` does the same, and a column `temp` does not.
After a new header `record,seconds,level_mm,volts`, no row counts.

**Cause.** The fix of bug 1641, for the wrong levels. `is_a_header` in `sensor/logger.rs` takes a name that ends in ten digits for a Unix time, and an odd quote for a remark. `parts` takes a header that ends with the old one for a repeat, as it did before that fix.

**Fix.** One rule, in `sensor/logger/headers.rs`: a line that names a column is a header, unless what stands above explains it. Two guesses from the line's looks are gone. A torn header is now one that begins as the header above does and goes on as a row. An odd quote ends a remark only if one is open.
A line that ends with the old header may have new first columns, or follow a torn row of words. The rows below decide. Zeros and a byte order mark before a header are passed over, and units may follow an empty line.
To take only lines with both names and no number would have left a header without levels, such as `seconds,temp_2105123456`, giving false ones.

**Still open.** A header that begins with `#` is a comment. One with a number before its names, as after a torn row, can look exactly like a row.

**Test.** `test_a_new_header_with_an_odd_name_moves_the_level` and `test_a_new_header_adds_a_first_column` in `interop/test_loggers_new_headers.py`. `no_new_header_is_overlooked` in `sensor/logger/habit_tests.rs` draws new headers from seeds.
