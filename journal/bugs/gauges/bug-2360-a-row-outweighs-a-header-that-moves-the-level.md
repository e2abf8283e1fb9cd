# Bug 2360: one row outweighs a header that moves the level

**Found by** an independent test of the fixes of bugs 2081 and 2088.

**How it showed.** Below `seconds,level_mm,battery_mv`, a logger's new program writes `time,battery_mv,level_mm`. Its first row has no level yet. The station then reports the battery's 3600 mV as the level, for the rest of the file. With `air_hpa` at 1013 and the river near 1000 mm, it takes no missing level. The same goes for such a header as a comment, and for one with both names that follows a torn row. Before those fixes, all these files gave no report.

**Cause.** `Doubt::check` in `sensor/logger/doubt.rs` heeds `moves_the_level` only if no row above has a level. Otherwise the next row bears the columns out whenever the other number is within fivefold of the last level, and no cell is nearer to it.

**Fix.** Open. A line without a number that has `level_mm` in another place could void the rows, as it did. A row with an empty cell in that place should bear nothing out.

**Test.** `test_known_issue_a_header_that_moves_the_level`.
