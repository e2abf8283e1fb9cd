# Bug 106: a run of rosters kept the oldest sharing from dealing

**Found by** a reader of the key's rules, and then shown in the simulator.

**How it showed.** Silent liars left the newest sharing too few dealers, and all four witnesses were swapped in a row. A station waited three minutes for its share.

**Cause.** A roster that changes the witnesses waits for one record of theirs, which was the failure of the plan that dealt from the newest sharing. The next roster reset the count of failures, and so chose the newest again.

**Fix** (K2, `log/record.rs`). If it is the oldest sharing's first turn, a new roster leaves it that. Any higher count is still reset, since the time limit grows with it, and a swap has only a minute.

**Test.** `k2_a_run_of_witness_swaps_does_not_keep_the_oldest_sharing_from_dealing` in `adversary/tests/attacks/late_shares.rs`.

**Cost.** If the newest could deal again by then, and the oldest cannot, that roster's sharing comes one failure later or more. If only a sharing between the two can deal, it does so when the rosters stop.
