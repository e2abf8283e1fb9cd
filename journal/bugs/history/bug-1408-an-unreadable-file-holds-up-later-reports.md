# Bug 1408: one unreadable file held up all of a relay's later reports

**Found by** an independent test of the fixes for failed reads and lost rosters.

**How it showed.** A relay came back after an absence, and could not read one earlier file of reports. In 30 s it fetched none of 18 reports that belong in another file. `/healthz` was 200 with no warning. They came once the file was mended.
D7 says that a node refuses only what needs the file. Commit 5bd9af3 does the same.

**Cause.** `fill` in `crates/relay/src/report_gaps.rs` took the unreadable epochs for gaps, failed to write them, and tried the same ones again for ever.

**Fix.** The relay logs a warning, goes on with the next file, and tries the epochs that it has put off again after each pass. `/healthz` does not show that.

**Test.** `test_a_relays_unreadable_file_holds_up_no_later_reports` in `interop/test_absent_report_files.py`.
