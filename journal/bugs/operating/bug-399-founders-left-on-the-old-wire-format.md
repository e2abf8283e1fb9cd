# Bug 399: waiting founders never changed their wire format

**Found by** an independent test of the operator's tools.

**How it showed.** A reach that was chartered after the change made no key.

**Cause.** A node changed only on an order in its own reach's rosters.

**Fix.** A station that has never had a key follows its witnesses, once so many have changed that one is honest.

**Tests.** `test_a_founder_without_a_key_follows_witnesses_that_have_changed`.

**Cost.** None.
