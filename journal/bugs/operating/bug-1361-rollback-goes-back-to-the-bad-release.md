# Bug 1361: a rollback went back to the bad release

**Found by** an independent test of the operator's tools.

**How it showed.** A release misread the gauge, and the station was flagged. The earlier release read rightly, but its trial ended with `went back, since it was flagged`.

**Cause.** A trial demanded `ok`, and a flag clears only at a later page.

**Fix.** A station that was not `ok` before its trial may be `flagged` or `no-share` during it. Any earlier fault counts, since an absence hides a flag. A station that stays offline or without a gauge still goes back, since its trial has shown nothing.

**Tests.** `test_a_trial_is_not_blamed_for_a_state_that_outlasts_its_cause`.

**Cost.** At a station that was out already, a trial misses a release that gives bad shares or loses its share.
