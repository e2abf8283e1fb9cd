# Bug 2465: a header that begins with the time passes for a bad row

**Found by** an independent test of the fixes of bugs 2360 and 2361.

**How it showed.** Under `seconds,level_mm,battery_mv` a logger that dates every line appends `1799579660,battery,stage`, and rows in that order. The station reports 12,600 mm, the battery, for a level of 1,150 mm. Before those fixes it reported nothing, as it still does after `time,battery,stage`.

**Cause.** `Doubt::take` lets a dated line cast doubt only on rows that fit in the cells after its time.

**Fix.** A dated line of words voids the rows if the level has changed fivefold by changing places with another number. Nearer numbers still pass, since a radar's distance and its level cross in a flood. So does a new column or unit, and a swap whose first row lacks the level. This replaces the fix of [the rewrite](../../gauges/a-short-rule-for-loggers.md#why-it-was-undone).

**Tests.** `test_a_dated_header_gives_no_other_level`, and `neither_a_start_of_the_header_nor_a_time_hides_a_new_header`.
