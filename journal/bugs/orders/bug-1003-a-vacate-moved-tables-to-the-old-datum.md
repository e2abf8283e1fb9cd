# Bug 1003: a `vacate` moved newcomers' tables to the old datum

**Found by** an independent test of keys and membership.

**How it showed.** A list with a new datum and newcomers was waiting when a `vacate` was planned. The plan dropped the datum, repeated the resize, and marked its tables as being for the old datum. The level was 300 m off.

**Cause.** A `vacate` displaced any calibration that named its station, and a repeated table was given whatever datum the new list had.

**Fix.** A `vacate` takes only its station out of the calibration. A plan leaves out, and names, any unfinished step whose tables are for a datum that the reach will not have.

**Tests.** `a_vacate_takes_only_its_station_out_of_a_calibration_that_waits` and `newcomers_whose_datum_has_lapsed_are_not_carried_over_to_the_old_one`.

**Cost.** None.
