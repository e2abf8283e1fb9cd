# Bug 1205: one power cut loses the reports of signed readings

**Found by** an independent test of the core, in a record of clients' requests during power cuts on real file systems.

**How it showed.** The witnesses and the relay lost power together. Every reading came back. But five of the last eight, which the relay had given with a bound, had no reports on any server, and `epochs/EPOCH/reports` stayed 404.
That breaks P13 and P100. Nothing is lost if a client has just asked the relay for reports.

**Cause.** A witness never syncs its spare reports, "since each of the witnesses has them" (`crates/archive/src/reports/spare.rs`). A relay syncs only when a client waits (`keep_saving` in `crates/relay/src/reports.rs`), and a station keeps nothing of a signed epoch.
So all copies wait for the kernel, which by default takes about half a minute.

**Fix.** A relay syncs an epoch's reports before it records the new reading. A disk that is slow holds the reading back for at most 250 ms, and the sync goes on.
A relay of over 256 reaches syncs them at its turn instead, so there the same cut can still lose 16 epochs of reports.

**Test.** `test_a_power_cut_leaves_the_reports_of_signed_readings` in `interop/test_reports_through_power_cuts.py`.

**Cost.** One more sync for each epoch and reach at a relay, and each reading waits for it.
