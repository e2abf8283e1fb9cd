# Bug 1421: a row that is torn before its level gives the next row's time as a level

**Found by** an independent test of the fixes to warnings and gauges.

**How it showed.** The header was `seconds,level_mm,note`, and the notes were empty or left out. The power failed after a row's first comma, and the next row followed on that line. The station gave 1,799,582,301 mm. With seconds counted from a recent start it gave 7,995 mm, which `valid` does not stop. The release does the same.

**Cause.** `time_ms` in `sensor/logger.rs` doubts a row that is too wide only if its level has three digits at most.

**Fix.** One rule holds for every row of an unusual width: it counts only if its level is near the last one. A level of 1,000,000,000 or more never counts. [The choices](../../gauges/real-loggers-and-unchecked-gauges.md).

**Cost.** A whole row with a rare further number is left out if the river has moved by over 100 mm since the last row.

**Test.** `test_a_row_that_is_torn_before_its_level_gives_no_false_one`, in `interop/test_gauge_mishaps.py`.
