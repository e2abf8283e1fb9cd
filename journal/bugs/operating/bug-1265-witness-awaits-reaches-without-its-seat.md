# Bug 1265: a new witness is unhealthy for good, for the reaches in which it has no seat

**Found by** an independent test of the operator's tools.

**How it showed.** `w6` joined by the runbook, and replaced `w1` in one of two open reaches. Its `/healthz` stayed 503 with `not caught up on r02`, and `basin backup witness` failed with `NOT WHOLE`. The witnesses of a second group were 503 in the same way. In one run such a witness was later replaced, and still had its identity and its parts 170 epochs afterwards, where replace-a-witness.md says 72.

**Cause.** `Args::choose` in `joining/site.rs` gives a witness that is no member yet every reach of the desk, and a later `join` takes none away. Health, the backup and `Reaches::is_spent` all count a reach that never seated it.

**Fix.** A witness that has a seat somewhere leaves the reaches that never seated it out of `/healthz` and its metrics. Its backup leaves them out too, if it has none of their history.
**Still open:** such a witness does not erase its identity by itself once it is replaced. It cannot tell a reach that will never seat it from one whose order is on its way, and erasing would spoil that order. `basin join --reaches` avoids this.

**Tests.** `test_a_new_witness_of_one_reach_among_two_is_healthy`.

**Cost.** A witness that has not heard of its seat in a second reach is healthy. `basin fleet` shows it as out there.
