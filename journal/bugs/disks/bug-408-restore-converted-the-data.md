# Bug 408: `backup restore` converted the data of a node on the old program

**Found by** an independent test of the operator's tools.

**How it showed.** While a change of wire format waited, a restored witness refused to start.

**Cause.** Only the daemons looked which program a node runs.

**Fix.** `restore` refuses before it writes, and names that program.

**Tests.** `a_basin_is_built_and_kept_from_enrolment_files_alone`.

**Cost.** None.
