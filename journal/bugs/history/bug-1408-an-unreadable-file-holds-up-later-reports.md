# Bug 1408: one unreadable file held up all of a relay's later reports

**Found by** an independent test of the fixes for failed reads and lost rosters.

**How it showed.** A relay came back after an absence, and could not read one earlier file of reports. In 30 s it fetched none of 18 reports that belong in another file. `/healthz` was 200 with no warning. They came once the file was mended.
D7 says that a node refuses only what needs the file. Commit 5bd9af3 does the same.

**Cause.** `fill` in `crates/relay/src/report_gaps.rs` takes the unreadable epochs for gaps, fails to write them, and tries the same ones again for ever.

**Fix.** Open. Go on with the next file, come back to this one later, and warn.

**Test.** `test_known_issue_a_relays_unreadable_file_holds_up_no_later_reports` in `interop/test_absent_report_files.py`.
