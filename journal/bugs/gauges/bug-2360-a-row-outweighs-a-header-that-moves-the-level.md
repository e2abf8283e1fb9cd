# Bug 2360: one row outweighs a header that moves the level

**Found by** an independent test of the fixes of bugs 2081 and 2088.

**How it showed.** Below `seconds,level_mm,battery_mv`, a logger's new program writes `time,battery_mv,level_mm`. Its first row has no level yet. The station then reports the battery's 3600 mV as the level, for the rest of the file. With `air_hpa` at 1013 and the river near 1000 mm, it takes no missing level. The same goes for such a header as a comment, and for one with both names that follows a torn row. Before those fixes, all these files gave no report.

**Cause.** `Doubt::check` in `sensor/logger/doubt.rs` heeds `moves_the_level` only if no row above has a level. Otherwise the next row bears the columns out whenever the other number is within fivefold of the last level, and no cell is nearer to it.

**Fix.** A line that has `level_mm` in a new place and another name in the old one voids the rows at once, also after a torn row or a torn header. A remark is spared if it has `seconds` elsewhere than in the time's place, since the header in force would find no time in such a header's rows. For a header with neither name, a row no longer bears the columns out if the level has stepped to a number that has just left another column.

Letting the rows decide more strictly cannot do it: from `1000,1013` to `1013,1150`, the two columns move by 150 in sum whether or not they have swapped.

**Test.** `no_row_outweighs_a_header_that_moves_the_level`, `a_number_that_has_moved_to_the_levels_place_is_no_level` and `test_no_row_outweighs_such_a_header`.
