# Bug 205: a remounted gauge's table was bent in the wrong place

**Found by** an independent test of the connectors.

**How it showed.** After a gauge was mounted 1 m lower, a flood of 9,000 mm read 9,668.

**Cause.** The fit shifted the old table's levels, but a new mounting shifts its stages.

**Fix.** The shift that most gauges share is a new zero, and moves the levels. The rest moves the gauge's stages.

**Tests.** `o11_a_reach_that_is_too_steep_to_sign_is_calibrated_and_then_gets_a_new_station`. It had demanded the wrong shape at one point, and now demands the right one at 61.

**Cost.** None.
