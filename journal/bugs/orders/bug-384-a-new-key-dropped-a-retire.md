# Bug 384: a new authority's key dropped its list's `retire`

**Found by** an independent test of keys and membership.

**How it showed.** Every step was enacted, and a stolen station's sharing stayed.

**Cause.** A new key ends the list, and the names to go without end with it.

**Fix.** The plan and the signer refuse the two in one list. Letting the names outlast the key was rejected: a thief's list must end with the stolen key.

**Tests.** In `authority/draft/tests.rs`: `a_retire_is_lost_neither_to_the_next_plan_nor_to_a_new_key`.

**Cost.** A second signing.
