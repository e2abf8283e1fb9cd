# Bug 78: a paused station reported a frozen gauge's old level

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** A gauge measured once more while its station was paused, and then froze. The station woke just after a tick, and reported a level that was 22 s old.

**Cause.** The gauge's counter had to have moved since the last sample, however long ago that was.

**Fix.** It must have moved since the epoch before. A tester of that fix got a level of 14 s by setting the clock back, so that epoch must also be no more than a period and a half ago by the monotonic clock.

**Tests.** `a_counter_that_moved_during_a_gap_vouches_for_no_level` in `crates/node/src/sensor/modbus.rs`. On real processes, where the old code failed only 3 runs of 7, `test_stations_that_were_paused_report_no_level_of_a_gauge_that_froze_meanwhile` in `interop/test_sensor.py`.

**Cost.** After a gap, or a step back of over half a period, a gauge with a counter gives no report for one epoch, as after a start.
