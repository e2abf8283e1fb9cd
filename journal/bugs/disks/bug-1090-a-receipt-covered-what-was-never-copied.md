# Bug 1090: a receipt covered reports that were never copied

**Found by** a review of the design.

**How it showed.** A relay's receipt said "everything before this epoch". That also covered files which the witness got back later, and it outlasted the relay's own emptied disk. A write-back that failed while the file was closed could go unseen.

**Cause.** What was copied was a number in memory that only grew.

**Fix.** A witness names the edition of its reports, which changes at a start and when it gains old ones. A receipt is for one edition. A relay that opens its files anew forgets what it had copied, and keeps a file open from its write to its sync.

**Tests.** `no_receipt_covers_old_reports_that_a_witness_gained_after_the_copying`. The emptied disk and the failed write-back have no test.

**Cost.** After a witness has restarted, each relay reads its files of over a day and its log of late reports again. A relay has one more open file for each reach that is catching up.
