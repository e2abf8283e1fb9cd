# Bug 1463: a datum waited for a gauge that its own list replaced

**Found by** an independent test of the fixes to orders and closed reaches.

**How it showed.** A list changed the datum, left one station without a table, and swapped a dead one. The datum waited for the dead gauge, and the swap for the datum, until both lapsed. The same happens if the swap is ordered later, to end the wait.

**Cause.** A swap follows each calibration of its list. `waits_for_gauges`, which came with the fix of bug 1009, gives way only to a rebuild, a `vacate` and a closing.

**Fix.** Open. Count the level of a newcomer whose swap follows in place of its leaver's.

**Tests.** `test_known_issue_a_datum_does_not_wait_for_a_gauge_that_its_list_replaces`.
