# Bug 197: commands outlived their station, or gave no level

**Found by** an independent test of the connectors.

**How it showed.** A hung command kept its port after a restart. A child that held the output made every run time out. The documented `awk` read half rows, and failed on CR LF.

**Cause.** Only the timeout killed. The pipes were awaited before the exit. Any CR ended a line.

**Fix.** A shell waits on a pipe from the station and kills the group when it closes. A parent-death signal needs `unsafe`, and would miss the children. Output is taken 200 ms after the exit at the latest. The documented command reads only finished rows.

**Tests.** `sensor::command::tests`, `test_a_hung_command_ends_with_a_process_that_is_killed`, `test_the_documented_sensors_are_accepted`.

**Cost.** One more small process for each run.
