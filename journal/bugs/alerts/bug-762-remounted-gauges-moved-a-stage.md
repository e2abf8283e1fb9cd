# Bug 762: gauges that were remounted in turn moved a converted stage

**Found by** an independent test of the fix of bug 753.

**How it showed.** All gauges went up 500 mm, a third at a time, and so did the stage. Two gauges without a table put it 200 mm too high. A river that fell at the calibration put it 120 mm too low.

**Cause.** Each gauge's changes were added up, and passed for a corrected zero. An error at low water could raise a stage, and the median of 12 epochs lagged the river.

**Fix.** On one datum a stage moves only with the tables that explain the readings' jump, and rises only if every gauge's tables agree. At a new datum the readings only lower it, and the last one counts if it is below the median.
Dead gauges that agree with the others at low water, and differ in a flood, still shift a stage. No reading shows that, and only relays that were up have the reports.

**Tests.** `the_readings_tell_gauges_that_are_remounted_in_turn_from_a_corrected_zero`.
