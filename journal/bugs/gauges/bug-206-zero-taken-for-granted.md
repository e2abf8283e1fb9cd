# Bug 206: a reference without a table moved the reach to its own zero

**Found by** an independent test of the connectors.

**How it showed.** A second fit without `--zero-mm` signed 3,000 mm for 103,000, under the same datum.

**Cause.** The zero was 0 by default. Likewise a new `--datum` could be given to levels from the old datum's tables.

**Fix.** Once a reach has a datum, both need `--zero-mm`.

**Tests.** `o11_a_reach_that_is_too_steep_to_sign_is_calibrated_and_then_gets_a_new_station`.

**Cost.** None.
