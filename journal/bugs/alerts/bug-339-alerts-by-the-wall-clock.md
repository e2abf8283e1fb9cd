# Bug 339: a relay's wall clock let a warning expire, or dated it in the future

**Found by** an independent test of the relay and its clients.

**How it showed.** With the gauges drowned and relay1's clock 100 minutes slow, the public's newest message had expired.

**Cause.** Without readings, messages were dated by the wall clock.

**Fix.** They go by the witnesses' time. If no quorum has answered since the start, the time is at least that of the last message and the uptime.

**Tests.** `test_neither_a_stalled_log_nor_a_wrong_clock_disturbs_the_alerts`, `a_slow_clock_that_no_witness_corrects_dates_nothing_before_the_last_renewal`.

**Cost.** A relay that starts without a quorum gives its first alert 2 s later.
