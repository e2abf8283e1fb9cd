# Bug 8: eight stuck gauges outvoted 14 honest ones

**Found by** the reviews of the last release.

**How it showed.** With 8 stuck gauges, 14 honest and 8 dead, the reading froze as the river rose, until it was the tolerance off.

**Cause.** The half of the reports furthest from the forecast counted a quarter. So 31% of them could choose, and a wrong reading made the next forecast.
The scorecard could do the same: an honest gauge that had been down for a page had weight 1 when it came back.

**Fix.** The forecast only breaks a tie. Silence costs a gauge no weight. The second view has the scorecard's weights too, from a page so old that all witnesses hold it, and only for reports that are not conclusive.
So a reading is exact whenever the honest reports outnumber the lies, leaving out gauges that are flagged as stuck, drifting or equivocating.

**Tests.** In `in_range.rs`: `eight_stuck_gauges…`, which the review saw fail on 6cf2866; `gauges_that_were_silent…`; `a8_flagged_gauges_have_no_say…`. The unit test `the_expected_level_never_lets_fewer_lies_outvote_more_truths`.

**One test was eased.** `the_expected_level_finds_the_honest_end…` had 8 to 14 honest reports beat 14 lies, given a good forecast or flagged liars. Now the lies are only as many as the truths.
The half about the forecast asserted this very bug, seen from the other side, and cannot stay. The half about flagged liars is kept whole in `flagged_lies_lose_to_fewer_truths`.

**Cost.** Fourteen liars that read a steady 300 mm high now win beside 3 dead stations, until a page flags them. The forecast used to beat them.

No rule keeps both, whatever it remembers. Let 14 gauges read 300 mm above the other 16 for as long as you like, and let 3 of the 16 die. The 14 may be the liars.
Or they are honest, as are the 3 dead, and the other 13 lie. Every message is the same, in the conclusive epochs too. In the second run the honest reports outnumber the lies, so the reading must be the 14's, and in the first that is wrong.
Only an assumption tells the runs apart: that sound gauges are near each other. The scorecard makes it, with a page of evidence. A few epochs cannot, since a flood wave parts sound gauges by more than that.
