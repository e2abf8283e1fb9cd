# Bug 1166: a calibration gave the dam a false rate of rise

**Found by** two independent tests, of the clients and of use in the field.

**How it showed.** The river stood still, and new tables added 300 mm. Six epochs later the rate was 36,000 mm an hour, with quality 1.

**Cause.** The dam forgot its recent levels at a calibration, but the last level of the old scale was still being shown, and so was noted again.

**Fix.** No level from before the scale's date counts for the rate.

**Tests.** `the_rate_of_rise_leaves_out_the_step_of_a_calibration_however_early_the_dam_hears_of_it`.

**Cost.** None.
