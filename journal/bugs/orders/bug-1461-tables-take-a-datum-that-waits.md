# Bug 1461: tables for the datum in force were given one that only waited

**Found by** an independent test of the fixes to orders and closed reaches.

**How it showed.** A change of datum waited for a gauge. The operator then ordered tables on the datum in force, with no row for a datum, as `calibrate fit` writes them. The reach signed a level 300 m off on the new datum. The plan showed the new datum in its step, but also said that it cancelled the unfinished order to set it.

**Cause.** `calibrations::joined` merges new tables into the unfinished step, and so gives them its datum. The merged step silenced nobody, so it no longer waited. The merge is old, but before the fix of bug 1009 such a step hardly ever waited. By the code, a newcomer's table gets the datum in the same way.

**Fix.** Open. While an unfinished step changes the datum, refuse new tables unless their list names its datum or cancels that step.

**Tests.** `test_known_issue_tables_of_the_datum_in_force_are_not_given_one_that_waits`.
