# Bug 687: later tables raised a converted flood stage too far (partly open)

**Found by** an independent test of the fixes to calibrations.

**How it showed.** A zero was raised by 500 mm in two lists of half the stations, and the stage rose by 1,000. It also rose when most gauges were remounted, and stayed high when three lists undid one. A flood then raised no alert.

**Cause.** Each list moved the stage by its own median.

**Fix.** On one datum, a list raises a stage only if it does so at every gauge. Tables that come back bring their stage back.
A zero that is corrected in small lists looks like gauges that are remounted in turn, and moves no stage. Stages that name the new datum are never moved.

**Tests.** `only_new_tables_for_every_gauge_raise_a_converted_stage_until_they_are_undone`.
