# Bug 104: a key that was drawn on a dead branch outlived erasures

**Found by** a reader of the code. The test below first showed it.

**How it showed.** The log had forked ([bug 65](../recovery/bug-65-forked-log.md)). A station drew its decryption key late on the long branch, and the short one won. It kept that key through sharing after sharing,
so its disk still opened its pieces of sharings that were erased.

**Cause.** A key is dated by the log's next slot. On the live branch that slot was still to come, so the key always looked fresh.

**Fix** (K1). A key counts as drawn in slot 0 if its slot is still to come, or if an earlier plan names it. The station then posts a new one, and the next erasure takes the old.

**Test.** `k1_a_key_that_was_drawn_on_a_dead_branch_opens_no_erased_sharing`, in `adversary/tests/forgetting/`. A safeguard.

**Cost.** None without a fork. After one, such a station may have to plead for its next share.
