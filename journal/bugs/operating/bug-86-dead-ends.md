# Bug 86: dead ends of the operator's commands

**Found by** a tester of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A witness's swap was interrupted, and another was run. The first then failed for good, and left five witnesses | `swap` read its progress from the last two changes of witnesses | It looks for its own two rosters anywhere. It removes the leaver only if the newcomer was added for it (see below) | `r1_an_interrupted_swap_is_finished_though_another_came_between` |
| After Ctrl-C in `init`, `init` said that the directory held a basin, and `up` that it held none | `basin.json` is written last, and neither looked for the rest without it | Both say so, and what to move away. Nothing is deleted, since the plan alone may have been lost | `an_interrupted_init_is_named_with_the_way_out` |
| The README gave `down` and `status` a `--host` | Wording | Wording | |

**Cost.** None.

**A tester of the fixes broke the first row.** Counting witnesses does not say which removal is owed. With a fifth witness seated, a mistyped `swap --out w3 --in w6` removed w3 with no successor,
and two interrupted swaps round a whole one left the last stuck. Now `basin.json` notes whose place each newcomer takes, and `swap` removes only that one.
The test is `r1_a_swap_removes_only_the_witness_that_its_newcomer_was_added_for`.

The same tester saw that `swap` could not be run again once a remote newcomer's identity had been deleted, as the documents advise. It now takes a seated newcomer from the roster.
The test is `r1_a_swap_is_run_again_without_the_newcomers_identity`.

**Cost.** A site in `basin.json` may have the field `replaces`, which earlier versions refuse. A swap that was interrupted in a directory without that note is finished with `order remove-witness`.

**A tester of that fix** interrupted `swap --out w1 --in w5`, and swapped w5 for w6. No `swap` then removed w1, since what was owed to w5 did not pass to w6. Now `swap` follows `replaces` through those that have left,
so `--out w1 --in w6` finishes it. The test is `r1_an_interrupted_swap_is_finished_by_the_successor_of_its_newcomer`.
If w1 is swapped for w6 instead, w5 is a witness too many that takes nobody's place. The refusals now name `order remove-witness`, which takes it out.
