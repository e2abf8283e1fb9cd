# Bug 242: a relay served reports with a false voucher, or none

**Found by** independent tests of the clients and of the whole cluster.

**How it showed.** A damaged `.voucher` file was served for good, and an emptied relay skipped a roster's voucher. A relay that had just started gave reports without one, and a range gave reports that its voucher could not prove.

**Cause.** Saved vouchers were neither synced nor checked, and only a lack of reports counted as a gap.

**Fix.** Vouchers are written durably, and checked under the key when they are read. An epoch without its own roster's voucher is a gap. `epochs/{e}/reports` waits up to 1.5 s for a first voucher. A range leaves out what its voucher cannot prove, unless a relay asks with `raw`.

**Tests.** In `crates/relay/tests/relay/kept_reports.rs`: `an_old_voucher_that_is_damaged_or_lost_comes_back_from_a_peer`. In `reports.rs`, `a_newcomers_report_is_served_only_with_a_voucher_that_proves_it` now checks the range too.

**Cost.** One signature check for each saved voucher at a start.
