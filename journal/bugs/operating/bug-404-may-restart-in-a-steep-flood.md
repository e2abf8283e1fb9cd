# Bug 404: `may-restart` let a station go in a steep flood

**Found by** an independent test of the operator's tools.

**How it showed.** With gauges 700 mm apart and one station dead, every epoch of the restart was missed.

**Cause.** It looked at the margin, and not at the spread.

**Fix.** No station may restart while the spread is over 80% of the tolerance.

**Tests.** `no_station_is_restarted_while_the_gauges_are_far_apart`.

**Cost.** A reach with badly calibrated gauges gets no yes for a station.
