# Bug 2581: tables that come in several lists move a stage, and each list says that they do not

**Found by** the script `calibrated/03` of an earlier round, once it had been [adapted to stated stages](../../testing/the-bugs-scripts-on-0-4-0.md).

**How it shows.** Six gauges get tables that read 1 m less at the flood stage of 107,000 mm, in three lists on one datum. Each list says that "water at that stage will read 107000 mm", and that it "moves at 2 of 6 gauges".
After the third list that water reads 106,000 mm. An operator who goes by the first figure leaves the stage as it is, and a river 600 mm above the stage then raises no warning. That happened in 2 of 2 runs. One list of all six tables gives the right figure.

**Cause.** `moves` takes each gauge's present table for true. So a gauge that an earlier list has moved counts as unmoved, and no list moves the median.

**Fix.** A list that moves no more than half of the gauges foretells no level. It says how far those gauges move, and that the readings follow once half have, in whichever lists.
A true forecast would need to know whether the earlier lists corrected their gauges or shifted them. The rosters are the same in both cases, so the desk cannot tell.

**Test.** The test of a datum's stages in `cli/calibration.rs` demands that such a list foretells nothing. `known_issue_tables_that_come_one_at_a_time_tell_where_the_stage_has_moved` demands the forecast, and is expected to fail.
