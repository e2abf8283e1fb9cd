# Bug 1971: a second stall of the disk left a witness parked for good

**Found by** an independent reading of the changed tests.

**How it showed.** In the model, after two stalls ten periods apart on a slow but harmless disk, a fifth of the reaches were served from then on. One stall took up to seven periods to end, where it had taken one.

**Cause.** The second stall counted as a relapse, after which the places grew by less than a reach. That was added to a whole number of served reaches, so it never added up.

**Fix.** A witness that keeps up again tries all reaches, and tries again later if that fails. Fractions of a place add up.
It parks after two periods if commits take over a third of a period. Quicker ones keep the five periods, since the late epochs after a blackout look the same (bug 1742).

**What failed.** Growth of a quarter after a failed trial overshot, since slow commits show a period late: 76% of a full disk was on time. With 8% it is 88 to 90%.

**Tests.** `l3_every_reach_is_served_once_a_stall_has_ended_though_a_harmless_delay_stays`, `l3_no_two_stalls_leave_a_witness_parked_for_long`, and `l3_commits_that_no_epoch_could_bear_are_parked_for_after_two_periods`.
