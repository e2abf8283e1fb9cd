# Bug 1008: a first datum silenced leavers before they were dropped

**Found by** an independent test of keys and membership.

**How it showed.** One list set a first datum, and dropped the stations that got no table. Two epochs were missed, with no warning.

**Cause.** The calibration came first unless it named a newcomer, and the plan checked only the list's last roster.

**Fix.** A first datum that would silence a leaver comes after the steps that take the leavers out. The plan checks every roster of the list.

**Tests.** `a_first_datum_follows_the_drop_of_the_stations_that_get_no_table` and `a_list_is_refused_if_a_roster_in_its_middle_would_stop_the_reach`.

**Cost.** None.
