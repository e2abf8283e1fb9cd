# Bug 862: a newcomer that had not applied started on a member's identity

**Found by** an independent test of the operator's tools.

**How it showed.** w5, made by `basin plan`, was given w2's key while w1 was dead. Nothing was signed in 30 of 30 epochs.

**Cause.** The node's check passed any name that the roster lacked. Bug 607 added a second check for applicants, where it should have mended the first.

**Fix.** A node refuses a key that a roster gives another name. The second check is gone.

**Tests.** `a_newcomer_does_not_start_on_a_members_identity`, now also without the application. That case was seen to fail only in the finder's script.

**Cost.** A node whose `name` differs from its roster's no longer starts. `basin check` already refused it.
