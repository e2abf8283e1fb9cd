# Bug 2466: an alarm that names the level voids the rest of a logger's file

**Found by** an independent test of the fixes of bugs 2360 and 2361.

**How it showed.** A logger writes the sound row `1799579660,1000,12600,ALARM,high,level_mm` once. No later row counts until the next header, though the river is calm. Before those fixes the rows counted. `1799579660,ALARM,high,level_mm` and the remark `channel,1,level_mm,mm` do the same.

**Cause.** `displaces_the_level` takes the words after the last number for a header that follows a torn row, and no row can outweigh that.

**Open again.** Its fix went with [the rewrite](../../gauges/a-short-rule-for-loggers.md#why-it-was-undone). A narrow one let the next row clear the line if the named column stood still, fivefold away from the level. It gave a wrong level in `no_row_outweighs_a_header_that_moves_the_level`, where it read `NaN` as zero. A code for no data on both sides of a true header would pass in the same way, so it was removed.

**Test.** `test_known_issue_an_alarm_that_names_the_level_costs_no_later_row` is expected to fail.
