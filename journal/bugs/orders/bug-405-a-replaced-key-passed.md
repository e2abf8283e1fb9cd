# Bug 405: a replaced authority's key passed, and the new one was refused

**Found by** an independent test of the operator's tools.

**How it showed.** `basin charter` signed with the dead key, and its backup was called sound. Founders that had joined before the change refused the new key's charter.

**Cause.** Neither looked at the rosters.

**Fix.** `charter` and `backup check --keys` refuse a key that the desk shows to be replaced. A founder follows the rosters by which its authority has handed over.

**Tests.** `a_replaced_key_is_told_from_a_present_or_a_new_one` and `test_a_founder_follows_its_authority_to_a_new_key`.

**Cost.** None.
