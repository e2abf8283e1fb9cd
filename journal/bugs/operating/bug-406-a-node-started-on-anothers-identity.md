# Bug 406: a witness started on another's identity

**Found by** an independent test of the operator's tools.

**How it showed.** With w2's key put back at w1, every epoch was missed. A newcomer whose identity's directory was read-only was seated, and ended on that very roster.

**Cause.** Only `basin check` compared the identity with the roster. Nothing tried the directory before it was needed.

**Fix.** A node refuses a reach whose roster gives its key and its name to two members. A newcomer refuses if it cannot write beside its identity.

**Tests.** `a_witness_does_not_start_on_anothers_identity` and `test_a_newcomer_that_could_not_save_its_roster_does_not_start`.

**Cost.** None.
