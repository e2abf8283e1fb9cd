# Bug 1464: a dark reach could not be rebuilt on a new datum

**Found by** an independent test of the fixes to orders and closed reaches.

**How it showed.** One list rebuilt the lost seats, changed the datum, and gave tables to all survivors and heirs. The plan refused it, because the lost stations `will report nothing until calibrated`. The release before the fix of bug 1008 carried it out.

**Cause.** `calibrations::check` now judges every roster of a list. The one between the datum and the first heir has too few tables, though the reach is dark anyway.

**Fix.** Open. In a middle roster, do not count as newly silent a station that is absent and leaves by the same list.

**Tests.** `test_known_issue_a_dark_reach_is_rebuilt_on_a_new_datum`.
