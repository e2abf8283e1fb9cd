# Bug 608: `backup check --keys` passed another basin's authority

**Found by** an independent test of the operator's tools.

**How it showed.** The backup of a trial's key was called sound at the real desk.

**Cause.** Only a key that the desk shows to be replaced was refused.

**Fix.** The check is that of `backup authority`: the desk must name the key.

**Tests.** `a_wrong_key_is_not_backed_up_before_the_first_charter_either`.
