# Bug 2464: a header that renames the column to `level` passes for a torn copy

**Found by** an independent test of the fixes of bugs 2360 and 2361.

**How it shows.** Under `seconds,level_mm` a logger is reprogrammed, and appends `seconds,level` and rows in centimetres. The station reports 115 mm for a level of 1,150 mm, although that is a ninth of the last level. Before those fixes it reported nothing, as it still does after `seconds,stage`.

**Cause.** `is_torn_after_the_levels_start` takes any start of the header for a torn copy, and `Doubt::take` then casts no doubt.

**Fix.** None yet. To try: let a torn copy that has a line end, and as many cells as the next row, keep the test for a fivefold change.

**Test.** `test_known_issue_a_column_that_is_renamed_level_gives_none`, expected to fail.
