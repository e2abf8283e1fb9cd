# Bug 390: a second `join` did nothing for a waiting station

**Found by** an independent test of the operator's tools.

**How it showed.** The station went on asking the witnesses for a charter that named it.

**Cause.** Its wait never looked for the file.

**Fix.** The wait also ends when the file is there.

**Tests.** `a_station_that_waits_for_its_charter_takes_it_from_a_second_join`.

**Cost.** None.
