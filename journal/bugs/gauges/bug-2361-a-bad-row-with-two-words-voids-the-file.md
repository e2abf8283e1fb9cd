# Bug 2361: a bad row with two words voids the rest of a logger's file

**Found by** an independent test of the fixes of bugs 2081 and 2088.

**How it showed.** A logger writes `1799579660,ERR,FAULT` once. The station reports nothing more until the next header, if any of these holds:

- The river has risen from 200 to 1150 mm meanwhile.
- The sensor gives one 0 as it warms up, or gave the fault code 65535 just before. It does not help that `valid` excludes them.
- A second sensor's column, or the interval's least level, is now nearer to the last level. A few millimetres of ripple do that, and so does a steady rise.

A torn copy of the header does the same. Before those fixes, each cost one row, as the manual promises.

**Cause.** `Doubt::take` in `sensor/logger/doubt.rs` takes any bad row with two words for a possible header, though it has a Unix time in the time's place and just the header's width. One row then voids the rest for good. A column with the station's name or an ISO time is such a word too.

**Fix.** A bad row with a time and neither name casts doubt only on a row that fits in the cells after that time, since a header could begin only there. A torn copy of the header casts none once it shows the start of `level_mm` in its place.

A shorter tear, such as `seconds,`, still does: it may be all that is left of a new header. `valid` is still not consulted, so a fault code beside a remark as wide as a row can void the rows.

**Test.** `a_bad_row_or_a_torn_copy_costs_no_later_row_however_the_river_moves` and `test_a_bad_row_with_two_words_costs_no_other`.
