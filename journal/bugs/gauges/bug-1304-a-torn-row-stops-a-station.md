# Bug 1304: one torn row kept a station from starting

**Found by** an independent test of use in the field.

**How it showed.** The power failed within a logger's row. The station exited at each start until somebody edited the file, so it did not sign either.

**Cause.** A logger's file was read as a recording is, where any bad row is an error.

**Fix.** `sensor/logger.rs` judges each row alone, and the CSV reader goes on at the line after an unclosed quote. A station also starts while its logger's file is missing or has no header. [The choices](../../gauges/real-loggers-and-unchecked-gauges.md).

**Tests.** `a_row_that_is_torn_anywhere_gives_no_false_level_and_costs_no_later_row`, `a_bad_row_is_named_once_and_costs_that_row_alone`, `rows_of_a_clock_that_was_ahead_never_come_due`, `a_station_starts_before_its_loggers_file_can_be_used`.

**Cost.** A wrong `path` of a logger no longer stops the station. `basin check` still refuses it.
