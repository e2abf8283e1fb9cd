# Bug 2744: a dated header that moves `level_mm` passes for a bad row

**Found by** an independent test of the rule for a logger's lines of words.

**How it shows.** Under `seconds,level_mm,volts` a logger appends `1799579660,battery_mv,level_mm`, and rows in that order. The station reports 12,600 mm for a level of 1,150 mm. Before commit 999e4bdf and the one before it, the station reported nothing. traces.md says that such a line with `level_mm` in a new place voids the rows. A torn row that runs into a torn header, `1799579660,10seconds,oth`, has newly the same effect.

**Cause.** `look` tests for a date before it tests for `level_mm`, and `Look::Dated` needs two numbers that change places exactly.

**Fix.** The earlier code is back in place of [the rewrite](../../gauges/a-short-rule-for-loggers.md#why-it-was-undone).

**Test.** `test_nor_does_a_dated_one`.
