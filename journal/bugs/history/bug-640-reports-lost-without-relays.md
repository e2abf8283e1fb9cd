# Bug 640: reports were lost if every relay was away for two minutes

**Found by** a review of the documented limits.

**How it showed.** Those epochs kept their readings, and had no reports. A roster that began and ended meanwhile had no voucher.

**Cause.** Witnesses held 24 epochs of reports in memory, and only the newest voucher.

**Fix.** A witness's server writes both to files each second, and keeps the reports for 17,280 epochs. The signing threads never touch those files. A relay fetches them for one reach at a time, and asks every witness until it has each seat's report, so one witness cannot leave any out.
A week, as at a relay, was rejected: that is 52 GB at a witness of 200 reaches. An absence of over a day still loses reports.

**Tests.** `a_days_reports_and_vouchers_outlast_the_absence_of_every_relay`.

**Cost.** A witness keeps 39 MB more for each reach, and writes 37 MB a day. It syncs only for a new voucher.
