# Bug 1205: one power cut loses the reports of signed readings

**Found by** an independent test of the core, in a record of clients' requests during power cuts on real file systems.

**How it showed.** The witnesses and the relay lost power together. Every reading came back. But five of the last eight, which the relay had given with a bound, had no reports on any server, and `epochs/EPOCH/reports` stayed 404.
That breaks P13 and P100. Nothing is lost if a client has just asked the relay for reports.

**Cause.** A witness never syncs its spare reports, "since each of the witnesses has them" (`crates/archive/src/reports/spare.rs`). A relay syncs only when a client waits (`keep_saving` in `crates/relay/src/reports.rs`), and a station keeps nothing of a signed epoch.
So all copies wait for the kernel, which by default takes about half a minute.

**Fix.** Open. Have the relay sync an epoch's reports with its reading. That costs one more sync for each epoch and reach, so a crowded relay should put them into its shared log.

**Test.** `test_known_issue_a_power_cut_leaves_the_reports_of_signed_readings` in `interop/test_reports_through_power_cuts.py`.
