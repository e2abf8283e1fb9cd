# Bug 2746: a cut first row counts when its file is read again

**Found by** an independent test of the fix of bug 2540.

**How it shows.** A new file has the cut row `34` and the whole row `3410,12`, and the station rightly reports 3,410 mm. The file is then copied again, or gains half a row. The station reports 34 mm until the next whole row. It did so before that fix too.

**Cause.** `read_a_loggers` takes the earlier level from the last reading of the file, which by then is of the same file. So the cut row counts, and the whole row is left out as too wide.

**Fix.** The last level also judges a first row that is up to `max_age_s` older than it.

**Test.** `test_nor_does_it_when_the_file_is_read_again`.
