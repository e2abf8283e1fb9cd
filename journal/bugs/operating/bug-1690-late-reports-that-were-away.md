# Bug 1690: a receipt deleted late reports that were away while the relay read the log

**Found by** an independent test of the fixes to receipts, from the code.

**How it showed.** One file of a witness's log of late reports is moved away, and a relay reads the log past it. The file comes back, and the relay's receipt lets the witness delete it uncopied. A test of the archive shows it. It was not run on real processes.

**Cause.** Only the hourly files of reports began a new edition when they came back.

**Fix.** Each listing of the log, for a relay or for a deletion, begins an edition if a file has appeared below the highest number seen. The log's own new files are always higher. The deletion goes by that same listing.

**Test.** `a_receipt_deletes_no_late_reports_that_were_away_while_the_relay_read_the_log` in `crates/archive/tests/absent_reports.rs`.
