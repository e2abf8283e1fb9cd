# Bug 1980: a new, graver stage is never told if it takes a lowered stage's level

**Found by** an independent test of the fix for bug 1884.

**How it showed.** The river stood at 6,500 mm, and the duty officer had been told of the only `notify_only` stage, at 6,000 mm. That stage was lowered to 5,000 mm, and `Disaster` was added at 6,000 mm, with an order to evacuate. No notice came. At 6,001 mm one comes at once, as it did at 6,000 mm before that fix. That breaks P131.

**Cause.** In `notices/teller.rs`, the match by name and the match by level tie, and `Ladder::successors` takes the one by level. `Teller::new` then writes the new stage's name into what was said, so the ledger holds a notice that nobody got.

**Fix.** The match by name wins a tie. Where another stage has taken a name, what was said under it is forgotten instead of moved: a notice too many costs less.

**Test.** `test_a_graver_stage_is_told_at_a_lowered_stages_level` in `interop/test_edits_during_a_flood.py`.
