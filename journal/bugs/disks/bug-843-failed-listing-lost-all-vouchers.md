# Bug 843: a failed listing was taken for having no vouchers

**Found by** a review of the code.

**How it showed.** With a stray file such as `copy.voucher` among its reports, a relay or witness found none of its saved vouchers, and logged nothing. Without those, old reports cannot be checked. One passing error did the same until a restart.

**Cause.** The vouchers were read once, and any error of that listing counted as an empty list.

**Fix.** A stray file is passed over with a warning. After a failed listing, or a read error that may pass, the next use reads the files again.
At first that held for a file which the user may not read. An independent test showed that one such file then withheld every voucher, so it counts as damaged. Only that test's script covers this, since the suite runs as root.

**Tests.** `neither_a_stray_file_nor_a_failed_listing_loses_the_vouchers`, in `crates/relay/tests/relay/kept_reports.rs`.

**Cost.** None.
