# Bug 592: a witness was moved though the others were no working quorum

**Found by** an independent test of the operator's tools.

**How it showed.** With w1's clock 7 s slow, or no link between w1 and w3, the move of w2 was enacted. Every epoch was missed while it travelled.

**Cause.** Bug 394 left a seated witness's word without a test of its clock, so that a dead witness can always be replaced. No word tested the links.

**Fix.** While a step is in turn that takes away a witness which it still hears, a witness is ready only with a right clock, and if it hears a quorum of the rest. A step for a dead witness has no such test.

**Tests.** `o5_a_living_witness_goes_only_while_the_others_can_work_together`.

**Cost.** Such a step waits until the clock or the link is mended.
