# Bug 1000: a shrink was enacted without enough shares, and the key was lost

**Found by** an independent test of keys and membership.

**How it showed.** A reach at its threshold had a signed shrink that dropped one running station. That station was destroyed before the orders were sent. The shrink was enacted with three shares of four, and the dropped seat could no longer be rebuilt.

**Cause.** Only `plan` counted shares, up to 72 hours before the enactment.

**Fix.** A resize waits until enough holders of one sharing have confirmed it, and have signed lately that they hold a share.

**Tests.** `o15_a_shrink_waits_for_enough_shares_so_that_a_dead_leaver_can_be_rebuilt`.

**Cost.** Every station gives a word once an epoch while a resize waits, and the record carries up to 30 more words of 140 bytes.
