# Bug 2466: an alarm that names the level voids the rest of a logger's file

**Found by** an independent test of the fixes of bugs 2360 and 2361.

**How it showed.** A logger writes the sound row `1799579660,1000,12600,ALARM,high,level_mm` once. No later row counts until the next header, though the river is calm. Before those fixes the rows counted. `1799579660,ALARM,high,level_mm` and the remark `channel,1,level_mm,mm` do the same.

**Cause.** `displaces_the_level` takes the words after the last number for a header that follows a torn row, and no row can outweigh that.

**Fix.** A line with `level_mm` in a new place is a remark if the next row shows that no other column can be the level: each has stood nearly still, far from the level. Beside a second sensor or an empty column the rows are still void. See [the design](../../gauges/a-short-rule-for-loggers.md).

**Tests.** `test_an_alarm_that_names_the_level_costs_no_later_row`, and `no_odd_line_costs_a_later_row_while_no_other_number_is_near_the_level`.
