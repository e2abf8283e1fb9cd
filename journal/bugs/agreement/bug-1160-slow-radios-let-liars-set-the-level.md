# Bug 1160: beside three slow radios, liars set every reading

**Found by** an independent test of liars within the limits.

**How it showed.** Fourteen gauges read 95 mm above the highest honest one, and three honest stations had uplinks of 1.2 or 1.4 s. From the 41st or the 21st epoch on, every reading was the liars' level. Release 0.2.0 was right in the same scene.

**Cause.** The three stations had spent their [allowance for lateness](../../agreement/allowance-for-lateness.md), so the witnesses closed without their reports.

**Fix.** The allowance is deleted. Every awaited report that comes by the last call counts.

**Tests.** `a2_radios_that_are_slow_in_every_epoch_never_let_liars_set_the_level` and `a2_stations_that_are_always_late_are_awaited_until_the_last_call_in_every_epoch`.

**Cost.** Liars can force the whole wait in every epoch again. [The decision](../../agreement/deleting-the-allowance.md) has the figures.
