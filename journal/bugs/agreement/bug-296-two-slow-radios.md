# Bug 296: two slow radios let 14 liars move a level

**Found by** a review of the documented limits.

**How it showed.** Two honest radios stalled for 2 s, and 14 liars moved the level 380 mm out of the honest range.

**Cause.** Witnesses closed at the last call, however much the missing reports could matter.

**Fix.** While the reports leave room for an error of over 100 mm, a witness waits on, until 3,950 ms after the tick. That overtime uses up the time for getting past spoilers, so a station that wastes it gets none for an hour.

The review tried these rules, among 14 `patient` liars on `field` links, for 300 epochs each:

| Rule | On time, calm river | On time, gauges 360 mm apart |
|---|--:|--:|
| No overtime | 300 | 300 |
| Whenever the level is not provably in range | 260 | not run |
| Above 100 mm of doubt | 300 | 260 |
| The same, for stations that have made every last call for an hour | not run | 298 |

The last would deny the overtime to a radio that stalls twice in an hour. So a station loses it only if its report never came, or the epoch was then late.

**Tests.** `a2_radios_that_stall_past_the_last_call_are_waited_for_while_the_level_is_in_doubt`, `a2_silent_liars_get_no_overtime_on_a_calm_river_and_one_in_a_flood`.

**Cost.** None while honest gauges are within 100 mm of each other. In a steeper flood, each liar can make one epoch an hour late by up to 2 s, and an epoch in which stations die can take 4.4 s.
