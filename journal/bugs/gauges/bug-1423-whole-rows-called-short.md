# Bug 1423: whole rows without the last column never count

**Found by** an independent test of the fixes to warnings and gauges.

**How it showed.** Under `seconds,level_mm,volts`, a logger kept only its newest row, without volts. Another stopped writing volts after 120 rows. Neither gave a report, though both did before the fix of bug 1306.

**Cause.** `usual_width` in `sensor/logger.rs` goes by the header and the first 100 rows, and the header wins a tie.

**Fix.** The usual width is that of most of the five rows above, and a first row counts as it is.

**Cost.** A first row that is cut in its level and then gets a line end counts, as it did in the release. No rule on the file can tell it from a whole one: `test_known_issue_a_first_row_that_is_cut_and_then_ended_gives_no_level`.

**Test.** `test_whole_rows_without_the_last_column_count`, in `interop/test_gauge_mishaps.py`.
