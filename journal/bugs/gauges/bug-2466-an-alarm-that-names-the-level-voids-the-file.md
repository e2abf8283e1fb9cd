# Bug 2466: an alarm that names the level voids the rest of a logger's file

**Found by** an independent test of the fixes of bugs 2360 and 2361.

**How it shows.** A logger writes the sound row `1799579660,1000,12600,ALARM,high,level_mm` once. No later row counts until the next header, though the river is calm. Before those fixes the rows counted. `1799579660,ALARM,high,level_mm` and the remark `channel,1,level_mm,mm` do the same.

**Cause.** `displaces_the_level` takes the words after the last number for a header that follows a torn row, and no row can outweigh that.

**Fix.** None yet. To try: after a dated row, demand that the first word is no separate cell of a whole row, or that the time's place has a name for the time. Let a number in the level's place count as no name.

**Test.** `test_known_issue_an_alarm_that_names_the_level_costs_no_later_row`, expected to fail.
