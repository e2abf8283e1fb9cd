# Bug 1462: a datum that waited had a `vacate` refused

**Found by** an independent test of the fixes to orders and closed reaches.

**How it showed.** A change of datum had just enough tables, and waited for a station that was gone. The plan to vacate that seat failed with `fewer than 2 stations would be left`.

**Cause.** Since the fix of bug 1003, a `vacate` takes only its station out of the calibration. What is left can fail `calibrations::check`, which refuses the whole list.

**Fix.** The plan leaves out an unfinished calibration that would fail the check after a new `vacate`, with the newcomers whose tables need its datum. It names them as cancelled.

**Tests.** `test_a_datum_that_waits_stops_no_vacate`. `a_datum_that_a_vacate_leaves_with_too_few_tables_gives_way`.

**Cost.** The datum must be ordered again, with more tables.
