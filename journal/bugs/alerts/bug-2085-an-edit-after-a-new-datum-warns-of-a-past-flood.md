# Bug 2085: after a change of datum, an edit raises an alert for a flood that is over

**Found by** an independent test of the fix of bug 1924.

**How it shows.** The relay watches a flood of 5,500 mm to its all clear, and the datum changes. `Major` is then lowered from 6,000 to 5,000 mm on both datums. The agency gets a `Major` alert for that flood, marked `superseded`, and no all clear after it. If the flood was warned of as an `Exercise`, and the edit sets `Actual`, that alert is `Actual`, which breaks N42. Without the change of datum nothing is posted.

**Cause.** `Thresholds::configure` moves the old datum's thresholds to `earlier` before it updates `untold_ms`, so its floods stay untold for good. `were_passed_on` also ignores their status.

**Fix.** [Each epoch is judged by the settings of its time](../../relays/settings-in-force.md), on every datum. The lowered stage never meets the old flood.

**Test.** `test_a_lowered_stage_raises_no_alert_on_the_datum_before`.
