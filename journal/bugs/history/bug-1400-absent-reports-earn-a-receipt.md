# Bug 1400: reports that were away for a while earned a receipt

**Found by** an independent test of the fixes for failed reads and lost rosters.

**How it showed.** The relay had been away for over 17,280 epochs. An empty file system covered each witness's directory of reports for 25 s, while the relay copied. The witnesses listed the file, and answered `200 []`. The relay signed.
The directories came back before the witnesses next asked, and all five deleted the file. No server had any of 18 sampled reports. Without the fault the relay had all 18. That breaks P122 and P13. Commit 5bd9af3 does the same.
With the whole data directory covered, the files stayed, but the running witnesses still denied those reports 45 s after its return.

**Cause.** `ReportFiles::read` in `crates/archive/src/reports/files.rs` takes a file that it lists, and that is missing, for an empty one. Neither that nor `reopen` begins an edition.

**Fix.** Open. Fail that read, and begin an edition. Begin one in `reopen` too.

**Test.** `test_known_issue_reports_that_are_away_for_a_while_earn_no_receipt` in `interop/test_absent_report_files.py`.
