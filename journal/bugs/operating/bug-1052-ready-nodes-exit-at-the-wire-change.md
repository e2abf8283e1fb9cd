# Bug 1052: nodes said that they were ready for a wire format, and then exited

**Found by** an independent test of the operator's tools.

**How it showed.** Root ran a basin that another user had made. At the order, the new program refused to start.

**Cause.** `basin check` left out the refusal of root.

**Fix.** `check` applies it when its parent process is the node itself, which is how the earlier program asks. An operator may still check a service's files as root.

**Tests.** `a_node_that_runs_as_root_in_another_users_files_is_told_that_it_could_not_start`.

**Cost.** None.
