# Bug 1089: a stray file aborted a witness

**Found by** a review of the design.

**How it showed.** With a file `v2-18446744073709551615.late` among its reports, a witness aborted at the next late report, and again after a restart.

**Cause.** The next number overflowed.

**Fix.** That number is no part of the log, or the cursor would stay there and pass over all later files.

**Tests.** `a_stray_file_with_the_greatest_number_stops_no_late_report`.

**Cost.** None.
