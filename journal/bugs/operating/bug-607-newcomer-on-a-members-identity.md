# Bug 607: a waiting newcomer started on a member's identity

**Found by** an independent test of the operator's tools.

**How it showed.** With w2's key put back at w5, and w1 dead, the reach stopped.

**Cause.** Bug 406 refused only if the roster had the node's name, and none has a newcomer's.

**Fix.** A site that is still applying refuses a key that a roster gives another name.

**Tests.** `a_newcomer_does_not_start_on_a_members_identity`.
