# Bug 615: `may-restart` said yes beside a witness with a slow disk

**Found by** an independent test of the operator's tools.

**How it showed.** Each sync at w1 took 3 s. `may-restart w2` said yes, and most epochs of that restart were missed.

**Cause.** Bug 397 noticed only a disk that hangs. A slow one still lets fresh reports out.

**Fix.** If three of its last six commits took over a third of a period, and over a second, a witness warns and reports that it does not vote. It then lets no living witness move or leave either.

**Tests.** `a_disk_is_slow_once_three_commits_have_been` and `a_witness_with_a_slow_disk_says_that_it_does_not_vote`.
