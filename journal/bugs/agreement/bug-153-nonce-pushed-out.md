# Bug 153: a pile of permits pushed out the open epoch's nonce

**Found by** a reader of [bug 147](bug-147-piled-permits.md)'s fix, and then shown in the simulator.

**How it showed.** Nobody lied. The stations were 1 ms from the leader, and the witnesses 60 to 70 ms from each other. While 360 old permits were being signed, the open epoch took 962 ms, where the next took 555.
The leader's attempt got no share, and another witness had to begin anew. No epoch was late.

**Cause.** A station holds 32 nonces for a coordinator, and drops the oldest. It offers a new one with each share, and kept that until the next tick, even once the reading was signed.
So 32 old readings that were signed between a decide and its permit pushed out the nonce that had gone with the decide.

**Fix** (S3). A reading's nonces go when the station learns its signature. It gives no share for that reading any more, so nothing is lost.
An honest coordinator works on far fewer than 32 subjects at a time, and a lying one can push out only its own.

**Test.** `s3_a_pile_that_drains_fast_does_not_push_out_the_open_epochs_nonce`. **Cost.** None.
