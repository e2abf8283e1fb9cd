# Bug 155: a change of the stages in a flood left no warning at all

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** With no fault, in two ways. The stages were changed so that none was reached, and changed back. Or `hysteresis_mm` was raised after more than 16 alerts.
The feed then gave a warning that had been ended before, and no consumer had one until the next change of stage.

**Cause.** A name that has been ended cannot warn again. The relay sought such names only among its last 16 alerts and 4 `Cancel`s, and not at all if it showed no alert.

**Fix.** At a change of the stages it records its first free name. Every name before that is spent, unless it is the warning in force (`residents/src/alerts/book.rs`).
It then keeps its own warning, or gives one under that name, until the true log moves on ([bug 77](bug-77-restaged-alerts.md)). The true warning that it could not give is not shown afterwards.
So no warning is dated before an all clear that the relay has given, either.

**Tests.** `stages_that_are_changed_and_changed_back_…`, `more_hysteresis_keeps_the_warning_…`, `lower_stages_give_no_warning_from_before_…` and `stages_that_are_changed_back_wait_…`, in `crates/residents/src/alerts/tests/changes.rs`.
Two relays were given some eight random changes under each of 1,500 random rivers. A flood had no warning in 430 runs before, and in none after. No warning outlasted its flood.

**Cost.** A relay also passes over old names that it never used. So it keeps a name of its own more often, which only relays that had the change know ([bug 19](bug-19-lost-alerts.md)).
If the newest reading's name is spent, the warning waits for the next reading. The file has one more field, and an older one is still read.

**Found later,** by a tester of the fixes: that fix had two faults.

- A stage was lowered at one relay, and the river passed its old level before the other's turn. The second held the true warning's name to be spent, though it had never used it. It gave its own, which the first never ended.
- A warning for a lowered stage said "down to" and "fallen below" of a river that had only risen, since the two stages' levels were compared.

**Fix.** A relay records the very names that it has used or ended, second names included. It passes over a whole stretch only up to its newest all clear, or to an alert or `Cancel` that it has no room for.
And a warning says that the river has fallen only if the reading is below the stage that it replaces.

**Tests.** `relays_name_a_warning_alike_though_the_old_stage_…` and `a_stage_that_is_lowered_does_not_say_…`. Two earlier tests expected "down to Flood" of a river that stood still, and now expect "Flood".
Under 250 random rivers that moved between the relays' turns, a warning outlasted its flood in the same 89 runs as before the first fix ([bug 126](bug-126-another-sender.md)), where that fix had 92.
A flood had no warning in three of the four runs that had none before, and in none if the river was still between the turns.

**Cost.** One more field in the file.

## A week after the all clear

A third tester lowered a stage over a week after the all clear. Each relay then named the warning by the first reading of its own last week, and one name stood for good.
A relay now looks back to a round number of weeks, so they differ only if a week ends between their turns. Test: `relays_name_a_warning_alike_though_the_stage_is_lowered_a_week_…`. It reads up to twice as many outcomes for that.

Under rapid random edits that tester saw a warning left in 11 of 85 checks, where the code before the first fix left 6. The four that were read are the second row of [bug 126](bug-126-another-sender.md) in the README. No flood lacked a warning.

## A slow disk

A fourth tester made the history take 7 s to read again. After four, a relay goes by the readings that it holds, and it began where it had last saved its place.
That differs between relays, so one gave the warning by a name of its own, and nothing ended it.
After a change of the stages it now goes back to its first free name, as a quick relay does, or to the last reading since then that ends any warning (`flood_start` in `residents/src/alerts/mod.rs`).
To go back further would give alerts for floods that are over.

**Tests.** `relays_name_a_warning_alike_though_one_is_slow_…` for the fix, and `a_relay_that_is_slow_…_gives_no_past_flood` for its limit. The tester's case on real processes left no warning standing.

**Broken, and mended.** A tester of the fix showed that the replay put the flood's past into the feed: an all clear in a flood, or so many updates that the warning in force was never ended.
It now runs on a copy, of which only the newest alert is taken (`a_slow_relay_ends_its_warning_…`, `a_slow_relay_gives_no_all_clear_…`). The tester's case then passed.

**Cost.** Such a relay reads the present flood twice before it warns, for two weeks back at most.

## Open

The second relay gives an all clear by the old levels, after the first has warned by the new ones. Once changed, it dates its warning after that all clear, by a name that the first does not know. This came with the first fix.
A relay cannot tell this from an all clear that both gave. To take the earlier name would leave a consumer that lets an all clear end every earlier warning with none in a flood, whenever a stage is lowered after an all clear. That is worse, and needs no race.
Such a consumer is not harmed by what is left. Test: `relays_name_a_warning_alike_though_one_gives_…`.
