# Bug 1983: a new header after a copy of the old one makes another column the level

**Found by** an independent test of the fix for bug 1885.

**How it showed.** Both cases are below `seconds,level_mm,volts`.

- A torn header runs into a new one: `seconds,levseconds,level_mm,volts,temp`. The station reported the voltage, 12 mm, for a level of 1,150 mm. It did so before that fix too.
- The header is repeated, and an empty line and `seconds,temp` follow. The station reported the temperature, 17 mm. Before that fix it reported nothing.

**Cause.** In `sensor/logger/headers.rs`, the first line is taken whole for the new header, so its columns are shifted by one. The second passes for a line of units, which may now follow an empty line.

**Fix.** A torn copy is cut off a new header's start. A line gives units only if it has millimetres or nothing in the level's place. To compare widths would have let `seconds,temp,volts` pass. A comment that names both columns in other places voids the rows below it.

**Still open.** A header without levels that has a number for a name can look like a row, as `time,seconds,1` does. A torn copy that runs into a first column of another name, as in `seconds,levtime,level_mm`, looks like a sound header.

**Test.** `test_a_new_header_after_a_copy_gives_no_false_level` in `interop/test_loggers_lines_like_headers.py`. `no_torn_or_repeated_header_hides_a_new_one` in `sensor/logger/habit_tests.rs` tries every tear.
