# Bug 617: a waiting move blocked a dead witness's replacement

**Found by** an independent test of the fixes.

**How it showed.** With w1 dead and a move of w2 waiting, `swap --out w1 --in w5` never passed.

**Cause.** Bug 592 withheld the word for the move, and one word serves all steps.

**Fix.** The word is given if any step in turn may have it. So while a witness is being added, or a wire version waits, a move is judged only by the number of words, as before bug 592.

**Tests.** `o5_a_move_that_waits_for_a_quorum_does_not_hold_up_…`.
