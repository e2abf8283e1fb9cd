# Bug 2580: a datum counts on an heir whose rebuild must wait

**Found by** the test for a known issue, in which a datum needs an heir's gauge. Its reach was dark for 11 epochs, where two were expected.

**How it shows.** One list sets a new datum and rebuilds a seat, and the datum has enough gauges only with the heir's. The station that was called lost comes back between `plan` and `order send`.
The datum is enacted. The rebuild then waits for that station's silence, and every epoch is missed until somebody switches the station off. That happened in 2 of 2 runs on real processes, and not if the station stayed away.

**Cause.** `judge_gauges` counts every running heir, and does not ask whether its rebuild can be enacted. [Bug 1621](bug-1621-a-datum-counts-a-swap-that-must-wait.md) was the same mistake for swaps.

**Fix.** None yet. To try: count an heir only once its predecessor has been silent for long enough.

**Test.** `known_issue_a_datum_counts_on_no_heir_of_a_station_that_is_heard`, expected to fail.
