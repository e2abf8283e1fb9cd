# Bug 1400: reports that were away for a while earned a receipt

**Found by** an independent test of the fixes for failed reads and lost rosters.

**How it showed.** The relay had been away for over 17,280 epochs. An empty file system covered each witness's directory of reports for 25 s, while the relay copied. The witnesses listed the file, and answered `200 []`. The relay signed.
The directories came back before the witnesses next asked, and all five deleted the file. No server had any of 18 sampled reports. Without the fault the relay had all 18. That breaks P122 and P13. Commit 5bd9af3 does the same.
With the whole data directory covered, the files stayed, but the running witnesses still denied those reports 45 s after its return.

**Cause.** `ReportFiles::read` in `crates/archive/src/reports/files.rs` took a file that it listed, and that was missing, for an empty one. Neither that nor `reopen` began an edition.

**Fix.** That read fails. A witness lists its directory again then, when a relay asks what it holds, and before it deletes. Other files, or another directory on that path, begin an edition, and so does `reopen`. `crates/archive/tests/absent_reports.rs` tries four kinds of absence.

**Cost.** One `stat` for each write of reports, and one listing for each of those questions.

**Test.** `test_reports_that_are_away_for_a_while_earn_no_receipt` in `interop/test_absent_report_files.py`.
