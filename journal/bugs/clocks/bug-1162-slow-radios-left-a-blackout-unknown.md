# Bug 1162: slow radios left a blackout `unknown`

**Found by** an independent test of epochs and disks.

**How it showed.** The uplinks of 16 stations queued for 7 s, and those stations then lost power. No later epoch was marked `missed`.

**Cause.** Two late positions passed for a clock that had been set back. The witnesses carried that time forward for good, found their own clocks over a period ahead of it, and cast no vote.

**Fix.** A witness keeps each station's best time until a round trip refutes it. [The decision](../../agreement/a-queue-or-a-slow-clock.md) has the other options.

**Tests.** `t2_stations_whose_last_positions_have_waited_in_a_queue_leave_no_epoch_unknown`, and `t2_nor_do_they_if_the_witnesses_have_had_only_such_positions_since_a_restart`.

**Cost.** A question and an answer in each epoch while a station's positions come half a period later than its quickest did. Stations now answer `IsIt`, which is part of wire format 13.
