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
