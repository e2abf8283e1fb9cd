# Bug 2145: a station with a slow gauge rejected a sound release

**Found by** an independent test of the operator's tools.

**How it showed.** A gauge that measures every five minutes gave no level in the first looks, and the release `went back, since it was no-gauge`.

**Cause.** A gauge with a counter gives no level after a start until the counter moves.

**Fix.** The looks begin with the first level, for which the script waits the trial's length and `max_age_s`. A gauge that fails later still counts.

**Tests.** `test_a_trial_waits_for_a_slow_gauges_first_level_but_for_no_later_one`.

**Cost.** A release that breaks the gauge keeps one station out for that wait.
