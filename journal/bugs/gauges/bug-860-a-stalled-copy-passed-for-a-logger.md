# Bug 860: a slow copy that stalled passed for a logger's file

**Found by** an independent test of the fix of [683](bug-683-a-slow-copy-passed-for-a-logger.md).

**How it showed.** A recording was copied over each running trace, and the copy stalled for three periods. Every epoch was missed from then on, also after a restart.

**Cause.** Too much counted as a logger's row. One write counted twice, since its unended line is read a sample later. A leap counted as a first row even if it ended hours ago. The first growth was timed from the trace's start, and so always kept pace.

**Fix.** A write counts once, and is timed from the growth before it or from the first sample. A leap counts only if it reaches the present.

**Tests.** `a_copy_stays_a_recording_wherever_it_stalls_and_however_short_its_last_piece` tries 150 copies, and failed without the fix. `a_logger_that_ends_each_line_with_its_next_write_expires` guards against the report's own remedy, which would never count such a logger.

**Cost.** A logger whose clock is over a minute behind, and whose file has just leapt, is known one row later.
