# Clocks that have jumped do not vouch for each other

**The problem.** One bad time server steps every clock, and T2 took that for agreement. The reach signed readings of the future, and left locks that held up pages and swaps
until their time had come (bugs 36 and 176). Two rules, for postdated locks and for records dated ahead, mended only some of the aftermath.

**The rule.** Each node measures its wall clock against the boot clock, from the last news that a present epoch was settled. A witness that has jumped counts no station that has (T2).
A step of a year at every node now settles nothing, in three orders in the simulator, and on real processes.

| Choice | Rejected | Why |
|---|---|---|
| The node's own jump | The system's error bound | A wrong server still says "synchronised", and a lost one would stop readings in a flood |
| The boot clock is the protocol's one monotonic clock | A third clock | A peer's time should be carried through a sleep too |
| Only a jump that was seen is saved | Saving both clocks at each outcome | That is a write an epoch, and would call every start on a later clock a jump |
| A saved jump holds both clocks | One bit | A clock that is set back rebuilds the node from its disk, which must then see that the jump is over |
| Only news bears a clock out | Any outcome, as in the prototype | A slow clock finds its present in fetched history, and its correction would be a jump |
| `basin confirm-clock` leaves a file in the data directory | An order of the authority; a signal; a restart | An order needs the offline key. A signal needs a pid file, and gives no answer. A crash would confirm a wrong clock |

**A wrong guess:** that a clock may be set freely until the first outcome after a start. On real processes, a restart of all nodes and a step of an hour one second later marked 1,800 future epochs `missed`.
A node now measures from its start too. A step back restarts its machine, so the way forward again is allowed, as far as its newest outcome.

After a reboot the saved boot time can only make a jump seem longer. So a node can stay jumped though its clock was set right while it was off. The next settled epoch or the command ends that.

**What it costs.** One byte in a position. A true correction of nearly all clocks by over two periods stops the reach until three witnesses are told.

**What went.** Postdated locks (C4) and records dated ahead (K2): two rules, and 93 lines of `protocol` for 26. Ten fields and 102 lines left `station.rs` for `time/`.
This has a price. Clocks that *start* ahead, or are wrongly confirmed, can still leave such a lock or record. Pages used to go on past one such lock. Now they wait for `basin recover`. Readings go on.

**Tests that were replaced.** No judge was changed.

| Test | Now |
|---|---|
| `t2_witnesses_that_are_ahead_with_one_station_beside_the_liars_…` | No longer expected to fail |
| `c4_pages_go_on_after_a_postdated_lock_has_met_…` (expected to fail) | Passes, as `t2_pages_go_on_after_all_clocks_jumped_while_a_record_was_locked` |
| `c4_an_epoch_is_settled_after_its_level_was_locked_…` (expected to fail) | `t2_clocks_that_have_all_jumped_leave_no_lock_on_the_future` |
| `test_latest_and_swaps_go_on_after_a_reading_was_signed_…` (expected to fail) | `test_readings_and_swaps_go_on_after_every_clock_was_a_year_ahead` |
| `c4_pages_go_on_after_a_record_was_locked_…`, and both `c5_pages_go_on_after_…_lost_a_postdated_lock` | A step no longer makes that lock. After a wrong confirmation, `c4_a_record_that_was_locked_ahead_stops_the_pages_but_no_reading` |
| Both `c5_a_lock_on_the_future_that_is_lost_…` | The same assertions. The operator confirms the wrong year, so that the lock still forms |
| The unit tests `c3_`, `c4_` and `c5_a_postdated_lock_…`; `k2_a_plan_`, `k2_a_plea_` and `k2_a_sharing_that_is_dated_…` | Deleted with their rules |
| `c4_a_slot_is_settled_on_one_value_whatever_postdated_locks_…` | Only renamed. It passes without the rule |
| Two expected failures each of limits 5, 23 and 36 | Plain tests that show the limit and assert what is still promised: `t3_…_no_reading`, `a1_…_twice_at_most`, `t2_…_lose_only_the_time_gained`, `t2_…_only_once_the_stations_are_back` |
