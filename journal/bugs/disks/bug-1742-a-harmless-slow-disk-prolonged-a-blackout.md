# Bug 1742: a harmless slow disk prolonged a blackout

**Found by** an independent test of Basin's limits.

**How it showed.** Syncs took a twelfth of a period, and the stations were cut off for six epochs. The witnesses parked 11 of 12 reaches, which needed up to 20 epochs to sign again.

**Cause.** With every reach dark there were no samples, which counted as all late, and the disk got the blame.

**Fix.** Only a reach that hears its stations can be late by the disk, and most must be so for five periods.

**Test.** `l3_a_slow_disk_parks_nothing_for_the_late_epochs_after_a_blackout`.
