# Bug 1362: stations ignored the stop of a rollout after the authority's clock had gone back

**Found by** an independent test of the operator's tools.

**How it showed.** `publish` said `offered to: no station`, and the station installed the release without a warning.

**Cause.** `publish` dated the repository by its clock, and apt keeps the publication with the later date in silence.

**Fix.** `publish` dates each publication after the one that it replaces. A station fetches the list afresh, and installs nothing while that is dated before one that it has seen. The second part covers a publication into a new directory.

**Tests.** `test_a_rollout_stops_though_the_clock_has_gone_back`.

**Cost.** About 2 kB an hour at each station. After a publication with a fast clock, the operator must delete `InRelease`, which `publish` says.
