# Bug 1305: a reach went dark when its loggers began a new file

**Found by** an independent test of use in the field.

**How it showed.** 18 of 19 epochs were missed, though the last rows were 5 s old and held for 120 s.

**Cause.** The new file had no rows, and replaced the old ones.

**Fix.** The old rows hold until they expire, or the file has a row.

**Tests.** `the_last_row_outlasts_its_file_until_it_expires`.

**Cost.** None. A station that restarts just then still waits for the next row.
