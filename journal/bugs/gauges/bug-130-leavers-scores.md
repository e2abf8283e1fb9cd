# Bug 130: a swap that was still to come dropped its leaver's scores

**Found by** a reader of the log's rules, and then shown in the simulator.

**How it showed.** An order may be dated a day ahead. From its sending on, no page counted the leaver's scores, though it was still a member. Beside 14 liars that score nothing,
15 were left. So the earlier scores stood until the date, and no gauge that failed meanwhile was flagged.

**Cause.** A witness kept the scores of the newest roster's stations. A page counts those of the roster of its last epoch but one (K7).

**Fix.** Both go by `Scores::roster`.

**Test.** `k7_a_station_whose_swap_is_still_to_come_scores_the_page` in `adversary/tests/attacks/scores.rs`.

**Cost.** None.
