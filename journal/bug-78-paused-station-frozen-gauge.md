# Bug 78: a paused station reported a frozen gauge's old level

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** A gauge measured once more while its station was paused, and then froze. The station woke just after a tick, and reported a level that was 22 s old.

**Cause.** The gauge's counter had to have moved since the last sample, however long ago that was.

**Fix.** It must have moved since the epoch before.

**Test.** `test_stations_that_were_paused_report_no_level_of_a_gauge_that_froze_meanwhile` in `interop/test_sensor.py`.

**Cost.** After a gap, a gauge with a counter gives no report for one epoch, as after a start.
