# Bug 1303: a site reported a dead logger's last row for ever

**Found by** an earlier test, and listed as a known issue.

**How it showed.** A logger's file was configured as a `trace`, and the logger was dead or its clock was ahead.

**Cause.** The file has the same bytes as a recording, whose last row holds for ever.

**Fix.** `basin join` marks its station as a site. There a file in Unix seconds is a logger's, and any other dated series expires. A station that `basin init` made still replays such a file. [The choices](../../gauges/real-loggers-and-unchecked-gauges.md).

**Tests.** `a_site_gives_no_old_level_of_a_logger_that_is_called_a_trace`, `test_a_joined_station_takes_a_trace_in_unix_time_for_a_loggers`.

**Cost.** One new file, `identity.joined`. A site that joined earlier gets it when `basin join` is run again.
