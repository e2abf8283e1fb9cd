# Bug 1462: a datum that waited had a `vacate` refused

**Found by** an independent test of the fixes to orders and closed reaches.

**How it showed.** A change of datum had just enough tables, and waited for a station that was gone. The plan to vacate that seat failed with `fewer than 2 stations would be left`.

**Cause.** Since the fix of bug 1003, a `vacate` takes only its station out of the calibration. What is left can fail `calibrations::check`, which refuses the whole list.

**Fix.** Open. Leave out, and name, an unfinished calibration that a `vacate` makes unworkable.

**Tests.** `test_known_issue_a_datum_that_waits_stops_no_vacate`.
