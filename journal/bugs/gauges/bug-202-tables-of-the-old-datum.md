# Bug 202: a new datum left old tables in force

**Found by** an independent test of the connectors.

**How it showed.** A gauge that got no new table went on reporting on the old datum. With 15 such gauges the reach signed 3,001 mm for 103,000.

**Cause.** A calibration changed only the tables that it named.

**Fix.** A step that changes the datum ends every other table. It is a new kind of step, since stored rosters must keep their hashes. Steps of the old kinds are still read, but no longer enacted.

**Tests.** `o11_a_new_datum_ends_every_table_that_it_does_not_set`, and `o11_a_calibration_of_data_format_8_makes_the_roster_that_it_made_then`.

**Cost.** A calibration that waits across the upgrade must be planned again. A station whose table the earlier release left on an old datum reports nothing until it gets another.
