# Bug 118: `up` failed for ever on a leaver whose identity was gone

**Found by** a tester of the operator's tools.

**How it showed.** After a witness's swap, its `identity.key` was destroyed by hand, as the documents ask. From then on `basin up` returned 1.

**Cause.** `up` started every process that was ever provisioned.

**Fix** (`cluster/src/launch.rs`). It passes over one whose identity cannot be read and that has left each of its reaches, unless it is asked for by name.
A host's directory has no later rosters beside the charter, so it also reads those that its nodes keep. A member without an identity is still a failure.

**Test.** `r4_up_passes_over_a_leaver_whose_identity_is_gone_but_over_no_member`.

**Cost.** None.
