# Bug 398: `fleet` and an alert misjudged small things

**Found by** trials of the runbooks, and a check of the promises.

**How it showed.** A reach with one witness of seven down was `good`. A vacant seat was `offline` and `not told`. 150 old sharings were called 16. A station that had restarted without its share was `ok` once. `BasinFewStationsHeard` fired for ever in a small reach.

**Cause.** The words left those cases out. A witness went by a station's word from before its restart. The alert had the figure 23.

**Fix.** Each is said as it is. A restarted station is `late` until it has told of its share. The alert takes three quarters of the reach.

**Tests.** `a_reach_is_not_good_with_one_witness_of_seven_down_…`, `a_station_that_has_restarted_is_not_ok_…` and `deploy/prometheus/fleet.test.yml`.

**Cost.** None.
