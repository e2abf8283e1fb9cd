# Bug 536: converted flood stages were off

**Found by** an independent test of the connectors.

**How it showed.** A first calibration of gauges that differ by 100 mm each raised an alert for a river 50 mm below its stage. With six gauges left without a table, it gave an all clear 50 mm above. A zero that was mistyped and then corrected left the stages on the wrong one.

**Cause.** The conversion took the lower median, though the gauge that shows most gives the lowest converted level. It left out stations that had been part of the old median. And it followed only changes of the datum.

**Fix.** It takes the upper median of all that reported, and follows every change of scale. A station without a new table counts as the lowest. Anchoring the stages to the readings on both sides of the change would be exact without liars, but liars could then raise every stage for good, and relays that lack those readings would differ.

**Tests.** `a_converted_stage_follows_the_median_gauge_and_is_never_too_high`, `converted_stages_follow_the_correction_of_a_mistyped_zero`.

**Cost.** Each gauge that is left without a table can put a stage too low by one gauge's step. The scorecard's weights still do not count.
