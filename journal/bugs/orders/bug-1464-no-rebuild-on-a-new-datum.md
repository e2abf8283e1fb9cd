# Bug 1464: a dark reach could not be rebuilt on a new datum

**Found by** an independent test of the fixes to orders and closed reaches.

**How it showed.** One list rebuilt the lost seats, changed the datum, and gave tables to all survivors and heirs. The plan refused it, because the lost stations `will report nothing until calibrated`. The release before the fix of bug 1008 carried it out.

**Cause.** `calibrations::check` now judges every roster of a list. The one between the datum and the first heir has too few tables, though the reach is dark anyway.

**Fix.** The check counts a seat as reporting if a later step of the list fills it. A change of datum still needs a table for each leaver that runs, so this excuses only absent ones.

**Tests.** `test_a_dark_reach_is_rebuilt_on_a_new_datum`. `a_datum_comes_before_the_swaps_of_absent_stations_that_get_no_table`.

**Cost.** None.
