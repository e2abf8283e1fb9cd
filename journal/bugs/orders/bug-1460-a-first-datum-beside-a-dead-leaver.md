# Bug 1460: a first datum was refused beside the swap of a dead station

**Found by** an independent test of the fixes to orders and closed reaches.

**How it showed.** One list set a first datum and swapped a dead station for a newcomer with a table. The plan said that the table was `for another datum than the reach's`. The release before the fix of bug 1008 carried it out.

**Cause.** `calibrations::joined` does not count an absent leaver as silenced, so it gives the newcomer's table the new datum. `comes_last` does count it, and puts the datum after the swap.

**Fix.** `joined` alone decides the order, and `comes_last` is deleted.

**Tests.** `test_a_first_datum_goes_with_the_swap_of_a_dead_station`, which passes with a living leaver. `a_datum_comes_before_the_swaps_of_absent_stations_that_get_no_table`.

**Cost.** None.
