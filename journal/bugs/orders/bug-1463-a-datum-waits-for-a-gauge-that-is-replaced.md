# Bug 1463: a datum waited for a gauge that its own list replaced

**Found by** an independent test of the fixes to orders and closed reaches.

**How it showed.** A list changed the datum, left one station without a table, and swapped a dead one. The datum waited for the dead gauge, and the swap for the datum, until both lapsed. The same happens if the swap is ordered later, to end the wait.

**Cause.** A swap follows each calibration of its list. `waits_for_gauges`, which came with the fix of bug 1009, gives way only to a rebuild, a `vacate` and a closing.

**Fix.** The witnesses count a swap as made if it waits for nothing but the calibration, and its newcomer has signed that it has levels. The record carries those words. To let any swap turn the wait off was simpler, but a newcomer that never came would then have left the reach dark. A rebuild or a closing that has lapsed no longer turns the wait off.

**Tests.** `test_a_datum_does_not_wait_for_a_gauge_that_its_list_replaces`. `o11_a_datum_counts_the_gauge_that_replaces_a_dead_one_once_that_has_levels` and `o11_a_closing_that_has_lapsed_does_not_end_a_datums_wait_for_gauges`.

**Cost.** The reach can miss the epochs between the datum's roster and the swap's. Of several dead leavers only the first is counted, since the next swap waits for an erasure. If that is too few, cancel the datum and swap first.
