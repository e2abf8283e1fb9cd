# Bug 387: no list could bring in two witnesses

**Found by** an independent test of keys and membership.

**How it showed.** `w5 and w6 of r01 would have the same address, nowhere:1`.

**Cause.** Every stand-in for a newcomer had one address.

**Fix.** Each has its own.

**Tests.** In `authority/draft/tests.rs`: `one_list_brings_in_two_witnesses_…`.

**Cost.** None.
