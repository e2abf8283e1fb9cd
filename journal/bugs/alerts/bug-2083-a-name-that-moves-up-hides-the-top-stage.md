# Bug 2083: a new top stage is never told if it takes the old top stage's name

**Found by** an independent test of the fix of bug 1980.

**How it shows.** The duty officer has been told of `Major`, at 6,000 mm. That stage is renamed `Severe`, and `Major` is added at 8,000 mm. The river rises to 8,500 mm, and no notice comes, of either stage. If the new stage is called `Disaster`, both are told. That breaks P131.

**Cause.** The names now win the tie in `Ladder::successors`, so the edit passes for a stage that was set higher. `Teller::observe` then takes the notice at 6,000 mm for one of the stage at 8,000 mm.

**Fix.** A told stage is [remembered whole](../../relays/settings-in-force.md), with its level. `Major` at 8,000 mm is another stage than `Major` at 6,000 mm.

**Test.** `test_a_new_top_stage_is_told_under_the_old_tops_name`.
