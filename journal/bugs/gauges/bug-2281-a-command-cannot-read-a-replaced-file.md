# Bug 2281: a slow command can never read a file that its logger often replaces

**Found by** an independent test of the fix for bug 2140.

**How it showed.** A logger replaced `level` in the station's directory once a second, by a rename. The command took 1.1 s before it opened the file, as an interpreter may on a small board. It got `Permission denied` and gave no level. 0.3.0 gave the level.
gauges.md says that a command can read a logger's file there, and the note of `basin check` is only about making files.

**Cause.** Each rule is for the inode that the name had when the run began. A failed run is repeated once, and the repeat loses the same race.

**Fix.** The commands of 0.3.0 are not confined (bug 2280). A confined command must have a `dir` without the station's files, and one rule covers all that ever appears there. Any other `dir` is refused with the reason.
No rule can cover the future files of the station's directory without covering its secrets, so a confined command that looks there still meets the race. The manual says so.

**Tests.** `test_a_slow_command_reads_a_file_that_is_often_replaced` and `test_a_confined_command_is_refused_a_directory_of_the_stations`.
