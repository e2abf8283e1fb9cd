# Bug 753: converted flood stages could be too high with no liar (partly open)

**Found by** the fixes of bugs 536 and 687, which left it open.

**How it showed.** With the ten lowest of 30 gauges dead, each 40 mm from the next, a stage came out 200 mm too high. A zero that was lowered by 500 mm in two lists left it 500 mm too high.

**Cause.** The conversion guessed from one list's tables what they cannot say: which gauges counted, and whether a gauge or its table had been wrong.

**Fix.** Where the evidence leaves a choice, the lower stage counts. Each gauge carries the stage through its own tables, so lists no longer matter, and the memory of undone tables is gone. At a new datum, the signed readings on both sides correct the tables' median. The conversion to an earlier datum is gone too.

| Option | Result |
|---|---|
| The lowest gauge's value | Never too high, but 1.5 m too low on the reach of `docs/calibration.md`. Not built |
| The readings alone | Exact without liars, but 14 liars could raise every stage by half the gauges' spread, for good. Not built |
| The last reading before the date | Built. Six gauges 100 mm apart signed 3,200 or 3,300 by whose reports came first, and a stage came out 100 mm low |
| **The median of 12 epochs before, and never above what the tables' median can be** | Chosen |

Without readings near the date, dead gauges can still put a stage too high. Taking the lowest gauge's value then would put every stage 1.5 m too low on a sound reach that is calibrated before it signs.
A stage can also be too low. To the tables, a zero that is raised at 20 gauges looks like 20 gauges that are remounted, and no reading tells liars from dead gauges.

**Tests.** `dead_gauges_put_no_converted_stage_too_high`, `converted_stages_follow_a_zero_that_is_corrected_in_several_lists`, `the_readings_around_a_calibration_lower_a_stage_but_lift_none_above_the_median`.

**Cost.** Liars who raise the readings before a calibration now lower its stages by as much. [Bug 762](bug-762-remounted-gauges-moved-a-stage.md) mends what else this fix broke.
