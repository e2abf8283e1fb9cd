# Bug 86: dead ends of the operator's commands

**Found by** a tester of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A witness's swap was interrupted, and another was run. The first then failed for good, and left five witnesses | `swap` read its progress from the last two changes of witnesses | It looks for its own two rosters anywhere. It removes the leaver only if the reach has had a witness to spare ever since the newcomer was added | `r1_an_interrupted_swap_is_finished_though_another_came_between` |
| After Ctrl-C in `init`, `init` said that the directory held a basin, and `up` that it held none | `basin.json` is written last, and neither looked for the rest without it | Both say so, and what to move away. Nothing is deleted, since the plan alone may have been lost | `an_interrupted_init_is_named_with_the_way_out` |
| The README gave `down` and `status` a `--host` | Wording | Wording | |

**Cost.** None.
