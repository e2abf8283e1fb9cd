# Bug 1885: a logger's new header is overlooked, and another column is reported as the level

**Found by** an independent test of the fix for bug 1641.

**How it showed.** Below `seconds,level_mm,volts` a logger appended `seconds,temp_2105123456,level_mm`. The station reported the temperature, 17 mm, for a level of 3,410 mm. A column `rain 8" gauge` does the same, and a column `temp` does not.
After a new header `record,seconds,level_mm,volts`, no row counts.

**Cause.** The fix of bug 1641, for the wrong levels. `is_a_header` in `sensor/logger.rs` takes a name that ends in ten digits for a Unix time, and an odd quote for a remark. `parts` takes a header that ends with the old one for a repeat, as it did before that fix.

**Fix.** Open. Take every line that has both columns as whole cells, and no number, for a header.

**Tests.** `test_known_issue_a_new_header_with_an_odd_name_moves_the_level` and `test_known_issue_a_new_header_adds_a_first_column`, in `interop/test_loggers_new_headers.py`.
