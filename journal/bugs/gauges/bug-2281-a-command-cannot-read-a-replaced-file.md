# Bug 2281: a slow command can never read a file that its logger often replaces

**Found by** an independent test of the fix for bug 2140.

**How it showed.** A logger replaced `level` in the station's directory once a second, by a rename. The command took 1.1 s before it opened the file, as an interpreter may on a small board. It got `Permission denied` and gave no level. 0.3.0 gave the level.
gauges.md says that a command can read a logger's file there, and the note of `basin check` is only about making files.

**Cause.** Each rule is for the inode that the name had when the run began. A failed run is repeated once, and the repeat loses the same race.

**A fix to try.** That of bug 2280. No rule can cover the directory's future files without covering its secrets, unless the secrets move.

**Test.** `test_known_issue_a_slow_command_reads_a_file_that_is_often_replaced`.
