# What it costs to take a parked reach for a dark one

A witness checks that it has a bracket for the last reading of a dark reach (`upkeep/last_reports.rs`). A parked reach looks dark between its turns, so in an overload that check follows every turn. We feared that it took time from the turns.

The run was `scripts/bench-overload --reaches 16 --times 2 --short-of quota --epochs 16`, once, on three cores that also ran tests. The table has the five witnesses' processor time in each 20 s, by thread, from `/proc`.

| Threads | Calm | Overloaded |
|---|---|---|
| All | 5,400 to 5,700 ms | 1,500 to 2,000 ms |
| `upkeep`, with all its chores | 38 to 49 ms | 8 to 11 ms |
| Every pool for blocking work, where the bracket is read | 65 to 66 ms | 26 to 30 ms |

So the check costs at most 2% of an overloaded witness, and those threads do less than in calm. The bracket comes from reports that the witness holds, with no signature to check, and a request follows only if it lacks them.

We left it. To skip parked reaches would add a case, and a reach that goes dark while it is parked needs the check as much as any.
