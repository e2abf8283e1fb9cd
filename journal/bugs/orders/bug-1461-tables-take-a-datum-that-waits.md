# Bug 1461: tables for the datum in force were given one that only waited

**Found by** an independent test of the fixes to orders and closed reaches.

**How it showed.** A change of datum waited for a gauge. The operator then ordered tables on the datum in force, with no row for a datum, as `calibrate fit` writes them. The reach signed a level 300 m off on the new datum. The plan showed the new datum in its step, but also said that it cancelled the unfinished order to set it.

**Cause.** `calibrations::joined` merges new tables into the unfinished step, and so gives them its datum. The merged step silenced nobody, so it no longer waited. The merge is old, but before the fix of bug 1009 such a step hardly ever waited. By the code, a newcomer's table gets the datum in the same way.

**Fix.** While an unfinished step changes the datum, a plan refuses new tables unless a row names their datum or cancels that step. To assume the datum in force would be as wrong, for an operator who adds the missing tables of the new one. `calibrate fit` now always writes the datum's row, which also labels tables that were fitted before a change of datum and are planned after it.

**Tests.** `test_tables_of_the_datum_in_force_are_not_given_one_that_waits`. `tables_must_name_their_datum_while_another_waits` covers a refit, a swap and a growth.

**Cost.** A list by hand needs one more row while a datum waits. A fitted list that is older than a change of datum orders the old datum back, as its plan shows. A list by hand without that row is still taken to be for the datum in force at its plan.
