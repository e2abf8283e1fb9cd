# Bug 1741: idle witnesses parked after a partition

**Found by** an independent test of Basin's limits.

**How it showed.** Two witnesses heard only each other for eight epochs, and parked 31 of 32 reaches "for lack of room on its link". About 70 readings were lost after the mend.

**Cause.** A dark reach to which any packet came was taken for a full link, and no samples counted as all late.

**Fix.** That guess is deleted. A witness parks only while reaches wait for its threads or its disk ([the rule](../../speed/one-rule-for-the-places.md)).

**Test.** `l3_a_witness_that_keeps_up_parks_nothing_whatever_its_reaches_cost` has the rule. No signal of the link is left to test.
