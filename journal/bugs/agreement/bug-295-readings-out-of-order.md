# Bug 295: lost precommits put readings out of order

**Found by** a review of the documented limits.

**How it showed.** With no liar, the witnesses' precommits were lost for one period. The next epoch's reading came first, in 6 runs of 6.

**Cause.** C6 waited only for a permit that the witness held. An epoch that was locked, or whose permit a liar hid, held nothing back.

**Fix.** A witness also waits for an open epoch in which it has prevoted a level or holds a proposal. Two quorums of prevotes share an honest witness, so that covers hidden permits.
The wait ends after five epochs, because such an epoch may never be settled, and K8 counts signed epochs. Six were tried first: two `k8_pages_go_on_…` tests then missed an epoch that the judge demands.
Waiting for every open epoch would let bug 68 stop the reach.

**Tests.** `c6_an_epoch_that_is_settled_late_is_published_before_the_next`, `c6_a_witness_waits_for_an_epoch_in_which_it_has_only_prevoted`.

**Cost.** An epoch that cannot be settled costs up to five further readings. One that is settled later still is [out of order](../../testing/wrong-answers-that-stay.md).
