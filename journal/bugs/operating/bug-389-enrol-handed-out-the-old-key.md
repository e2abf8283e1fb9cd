# Bug 389: `enrol` handed out the key of an earlier charter

**Found by** an independent test of the operator's tools.

**How it showed.** After a reach was commissioned anew, `desk/r01.pem` went to the new sites and the dams.

**Cause.** Nothing tied the desk's key to a charter.

**Fix.** The key is handed out only if a witness proves it, or the last enrolment had it for the same charter.

**Tests.** `a_key_that_is_left_from_an_earlier_charter_is_not_handed_out`.

**Cost.** None.
