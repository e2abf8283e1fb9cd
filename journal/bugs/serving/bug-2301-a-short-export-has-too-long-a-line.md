# Bug 2301: a short export before many rosters failed its audit

**Found by** a reading of the proof of an export's datums, in an independent test.

**How it showed.** The export succeeded, and `audit` refused a line as too long.

**Cause.** The proof has every roster up to the newest voucher, spread over the export's lines. A calibrated roster of 30 stations takes an estimated 12 KB there, so the 73 lines of one page held about 1,500.

**Fix.** A line may have 4 MiB in place of 256 KiB. One page then holds about 25,000 rosters, or an order a day for over 60 years.

**Test.** `a_short_export_passes_the_audit_though_many_rosters_follow_it`.
