# Bug 2464: a header that renames the column to `level` passes for a torn copy

**Found by** an independent test of the fixes of bugs 2360 and 2361.

**How it showed.** Under `seconds,level_mm` a logger is reprogrammed, and appends `seconds,level` and rows in centimetres. The station reports 115 mm for a level of 1,150 mm, although that is a ninth of the last level. Before those fixes it reported nothing, as it still does after `seconds,stage`.

**Cause.** `is_torn_after_the_levels_start` takes any start of the header for a torn copy, and `Doubt::take` then casts no doubt.

**Fix.** A start of the header that ends in the whole word `level` leaves the columns in doubt, so a fivefold change voids the rows. A true copy that is torn just there and gets a line end does so too: the two files are the same. This replaces the fix of [the rewrite](../../gauges/a-short-rule-for-loggers.md#why-it-was-undone).

**Tests.** `test_a_column_that_is_renamed_level_gives_none`, and `neither_a_start_of_the_header_nor_a_time_hides_a_new_header`.
