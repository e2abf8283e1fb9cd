# Bug 2580: a datum counts on an heir whose rebuild must wait

**Found by** the test for a known issue, in which a datum needs an heir's gauge. Its reach was dark for 11 epochs, where two were expected.

**How it shows.** One list sets a new datum and rebuilds a seat, and the datum has enough gauges only with the heir's. The station that was called lost comes back between `plan` and `order send`.
The datum is enacted. The rebuild then waits for that station's silence, and every epoch is missed until somebody switches the station off. That happened in 2 of 2 runs on real processes, and not if the station stayed away.

**Cause.** `judge_gauges` counted every running heir, and did not ask whether its rebuild can be enacted. [Bug 1621](bug-1621-a-datum-counts-a-swap-that-must-wait.md) was the same mistake for swaps.

**Fix.** An heir counts only once its station is no longer heard. Until then the datum waits, and the reach signs on the old one.

**Test.** `o11_a_datum_counts_on_no_heir_of_a_station_that_is_heard`, which missed 29 of 30 epochs before.
