# Bug 1463: a datum waited for a gauge that its own list replaced

**Found by** an independent test of the fixes to orders and closed reaches.

**How it showed.** A list changed the datum, left one station without a table, and swapped a dead one. The datum waited for the dead gauge, and the swap for the datum, until both lapsed. The same happens if the swap is ordered later, to end the wait.

**Cause.** A swap follows each calibration of its list. `waits_for_gauges`, which came with the fix of bug 1009, gives way only to a rebuild, a `vacate` and a closing.

**Fix.** If the datum would lack gauges without the absent stations, the plan puts their swaps first. Each such swap's premise lets its newcomer wait for a table, which comes with the datum. The seat was silent anyway, and the datum counts only gauges that are seated, so nothing rests on a swap that may never be made.
A station that dies after the plan still holds the list up, until its swap is planned again. A rebuild or a closing that has lapsed no longer turns the wait off.

**Tried.** The witnesses counted a swap as made if it waited for nothing but the calibration, and its newcomer had signed that it had levels. A counted swap that was then not made left the reach dark (bug 1621), so that is undone. To let any swap turn the wait off has the same fault.

**Tests.** `test_a_datum_does_not_wait_for_a_gauge_that_its_list_replaces`, `a_dead_gauge_that_a_datum_would_wait_for_is_swapped_before_it`, `o11_a_dead_gauge_is_swapped_before_the_datum…`, `known_issue_a_datum_counts_the_gauge_that_replaces_a_dead_one_once_that_has_levels` and `o11_a_closing_that_has_lapsed_does_not_end_a_datums_wait_for_gauges`.
