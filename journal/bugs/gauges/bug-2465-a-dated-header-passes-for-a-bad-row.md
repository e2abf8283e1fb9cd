# Bug 2465: a header that begins with the time passes for a bad row

**Found by** an independent test of the fixes of bugs 2360 and 2361.

**How it shows.** Under `seconds,level_mm,battery_mv` a logger that dates every line appends `1799579660,battery,stage`, and rows in that order. The station reports 12,600 mm, the battery, for a level of 1,150 mm. Before those fixes it reported nothing, as it still does after `time,battery,stage`.

**Cause.** `Doubt::take` lets a dated line cast doubt only on rows that fit in the cells after its time.

**Fix.** None yet. To try: after a dated line as wide as the row, still apply the test for a number that has moved to the level's place from another column.

**Test.** `test_known_issue_a_dated_header_gives_no_other_level`, expected to fail.
