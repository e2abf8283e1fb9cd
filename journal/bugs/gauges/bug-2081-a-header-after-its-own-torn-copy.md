# Bug 2081: a header that follows its own torn copy makes another column the level

**Found by** an independent test of the fix of bug 1983.

**How it showed.** A power cut tears the header of a logger's new file, and the logger writes it again: `seconds,levseconds,level_mm,volts`. The station reports the voltage, 12 mm, for a level of 1,150 mm, for as long as that file lasts. Zeros at the tear change nothing. A new header that is torn where it differs from the old does the same: `seconds,voseconds,volts,level_mm,temp`. Other tears of a first header, such as `secseconds,level_mm,volts`, void the whole file. traces.md says that a torn copy is cut off a new header.

**Cause.** `after_a_torn_copy` in `sensor/logger/headers.rs` compares a line only with the header above it.

**Fix.** Torn copies of the header itself are cut off too, and a header that is wider than its first row leaves the columns in doubt. See [the design](../../gauges/columns-in-doubt.md).

**Test.** `test_a_header_after_its_own_torn_copy`. `sensor/logger/mishap_tests.rs` tries every tear.
