# Bug 598: `basin down` returned 0 and left processes running

**Found by** an independent test of the operator's tools.

**How it showed.** It stopped nothing in a directory that had been renamed. After two interrupted runs of `up` it left second copies.

**Cause.** It knew a process only by the path in its command line, and looked for one process of each name.

**Fix.** A file that the process has open beside the configuration counts too, and every process that writes to a node's log is stopped.

**Tests.** `down_stops_a_basin_whose_directory_has_been_renamed` and `down_stops_a_second_copy_…`.
