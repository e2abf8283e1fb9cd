# Bug 1640: a logger whose rows alternate in width falls silent after a sudden rise

**Found by** an independent test of the second fixes to loggers, fits and notices.

**How it showed.** A logger wrote its volts in every second row. The river rose by 150 mm between two rows, and no later row counted, though the river then stood still. Near level 0 a step of 5 mm is enough. Three wide and three narrow rows in turn do the same. The release reads all these files.

**Cause.** The fixes of bugs 1421 and 1423. In `has_an_odd_width` in `sensor/logger.rs`, the other width has most of the five rows above, so every row is odd. An odd row must be near the last row that counted, which is then never renewed.

**Fix.** A row is in doubt only if it is narrower or wider than all five rows above, and its level shows damage: a fivefold leap, or the true level in the next cell. The next row of that width always counts. [The choices](../../gauges/real-loggers-and-unchecked-gauges.md).

**Still open.** A second cut row within five counts (`test_known_issue_a_second_cut_row_gives_no_level`). A whole row of a new width is left out after such a leap (`test_known_issue_a_whole_short_row_counts_after_a_steep_fall`).

**Test.** `test_rows_of_two_widths_count_after_a_sudden_rise`, in `interop/test_loggers_of_mixed_rows.py`. `sensor/logger/habit_tests.rs` draws such files from seeds.
