# Bug 290: two witnesses made a running dam take an old level for good

**Found by** a review of the documented limits.

**How it showed.** Two of four witnesses told an ever slower time, and one source replayed old readings. The dam showed a level 4,000 s old as good, while an honest source gave it every current reading.

**Cause.** The dam had only an upper bound on the time, and any two witnesses could lower that.

**Fix.** An accepted reading proves that its tick has come. The dam carries that floor forward by its boot clock, less 0.02%, and judges no age by an earlier time.
The first trial never lowered the floor, so a dam said `missed` until its restart once the reach's clocks had been set back. The second let all four witnesses lower it, and an independent test showed that one dead or fast witness then kept a dam at `missed`. Now a quorum can lower it.

**Tests.** `two_witnesses_that_slow_the_time_pass_off_no_old_level_at_a_running_dam`, `a_dam_follows_a_reach_whose_clocks_are_set_back_though_one_witness_stays_ahead`.

**Cost.** Two liars can still blank a dam, or gain 17 s a day. Three can still mislead it: `known_issue_three_witnesses_that_slow_the_time_pass_off_no_old_level`.
