# Bug 2450: a test took another witness for the asker

**Found by** a run of CI. It then failed in 1 run of 16.

**How it showed.** `test_a_witness_that_stalls_holds_up_no_copying_from_the_others` found the question to the stalling witness closed.

**Cause,** by reading. Every witness asks the others for spare reports 12 periods after its start. The test killed w1 before that, so the first question could be w2's, which timed out before w5 began to ask.
Since a witness's journal holds its newest reports, w5 could also get them back without asking anybody.

**Fix.** The test lets 26 epochs pass before it kills anything. Its demands are the same.
It then passed 32 runs of 32, and a second reader found it as strict.
