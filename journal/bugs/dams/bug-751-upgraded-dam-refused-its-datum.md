# Bug 751: an upgraded dam refused its own datum

**Found by** an independent test of the fixes to calibrations.

**How it showed.** One gauge got a new table while a dam without `datum` was off for its upgrade. The dam then showed quality 5.

**Cause.** The old release's file has only the hash of its roster, and the dam took any later scale for a new datum (bug 535).

**Fix.** The dam asks its sources for that roster's text, at `proofs/roster/EPOCH`, and checks it against the hash.

**Tests.** `test_an_upgraded_dam_asks_for_the_datum_of_its_saved_voucher`.

**Cost.** One more route, and one more request with each voucher until a source has answered it.
