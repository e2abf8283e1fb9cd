# Bug 1265: a new witness is unhealthy for good, for the reaches in which it has no seat

**Found by** an independent test of the operator's tools.

**How it showed.** `w6` joined by the runbook, and replaced `w1` in one of two open reaches. Its `/healthz` stayed 503 with `not caught up on r02`, and `basin backup witness` failed with `NOT WHOLE`. The witnesses of a second group were 503 in the same way. In one run such a witness was later replaced, and still had its identity and its parts 170 epochs afterwards, where replace-a-witness.md says 72.

**Cause.** `Args::choose` in `joining/site.rs` gives a witness that is no member yet every reach of the desk, and a later `join` takes none away. Health, the backup and `Reaches::is_spent` all count a reach that never seated it.

**Fix.** Open. Count a reach only once a roster or a live list names the witness.

**Test.** `test_known_issue_a_new_witness_of_one_reach_among_two_is_healthy`. It passes with `--reaches r01`.
