# Bug 1744: floods without a place had few turns, and floods held up the parking

**Found by** independent tests of Basin's limits and of its overload.

**How it showed.** With 8 places for 20 floods, a parked flood waited up to 84 epochs for a turn, where it had waited 19 in calm. With many floods, almost nothing was parked for 55 s.

**Cause.** Once floods filled the places, all turns shared a twentieth of them. And floods got a thread ahead of the reaches that had to send their notices of parking.

**Fix.** Floods and dams without a place get their turns first. A reach that has lost its place gets the next thread.

**Tests.** `l3_stuck_reaches_and_floods_without_a_place_get_every_turn_that_fits`, and `l1_a_reach_that_must_park_gets_a_thread_before_any_flood_and_a_stuck_one_last`.
