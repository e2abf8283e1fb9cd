# Bug 1973: reaches without a thread were not parked

**Found by** an independent reading of the changed tests.

**How it showed.** At up to 1.43 times its capacity, a witness waited five periods before it parked. The last reaches got no thread meanwhile, and their stations hang up after 4 s. After a quota was lifted, the return took up to seven periods.

**Cause.** The patience for a spike held for all reaches alike. And only a quarter of the reaches woke at a time, however sure the supply.

**Fix.** Reaches that have had no thread for 2.5 s are parked at once, with no cut, and return as soon as there is room. Once the system grants more CPU, only the cost of the wakings limits the return, which takes two periods in the model.

**The trade.** A spike that exceeds the cores starves reaches too, so those are now parked while it lasts. In the model they have their places back within three reviews of its end. Their waking can wait a period and a half more, while the witness still counts as behind. A spike that fits parks nothing.

**What is left.** On a shared core the witness still probes first, and the return takes up to five periods. Lifting the quarter's limit under the last cut's supply gained nothing.

**Tests.** `l3_a_backlog_that_lasts_is_parked_before_the_stations_hang_up_and_one_that_shrinks_is_not`, and `l3_four_fifths_of_the_cpu_go_to_timely_epochs_and_all_are_served_once_the_cores_are_back`.
