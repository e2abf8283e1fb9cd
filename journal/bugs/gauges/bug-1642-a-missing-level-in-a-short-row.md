# Bug 1642: a dead sensor's short row leaves the old level standing

**Found by** an independent test of the second fixes to loggers, fits and notices.

**How it showed.** Below rows with volts, a logger wrote `TIME,NaN`. The station went on giving the last level. So it did for `TIME,,404` below narrow rows. That lasts until `max_age_s`, or until such rows are most of the last five. The release gives no report.

**Cause.** `Log::add` in `sensor/logger.rs` leaves out every row of an unusual width that has no level.

**Fix.** A missing level, or a code for no data, counts in a row of any width.

**Test.** `test_a_missing_level_in_a_short_row_ends_the_last_one`, in `interop/test_loggers_of_mixed_rows.py`. `sensor/logger/habit_tests.rs` draws such files from seeds.
