# Bug 1833: the reports of a roster that never got a voucher have no proof

**Found by** a reading of the code against the promises.

**How it showed.** A roster was replaced before it had a voucher, and the last voucher names too few of its stations. `epochs/EPOCH/reports` stays 404 for its epochs. The relay keeps the reports, and `reports?raw=yes` gives them.

**Cause.** An answer's only proof of its authors is a voucher that is dated at or before the epoch.

**Not built.** A later voucher alone would be unsound: it names the stations of another time, and those may be other liars. The chain of rosters from that voucher back is sound, but every client that checks reports would have to read it.

**Fix.** The stations sign the missing vouchers once they can sign again, so no client changes. A witness saves which rosters its new voucher has passed over, and a relay asks again for their epochs.
A late voucher gives nobody more than a timely one would have: its roster was in force, and a dam takes no voucher that is older than its own. Stations sign only for former rosters that seated a station.

**Cost.** One signing for each such roster, and one more kind of saved value. A witness that was away for two swaps has the first one's voucher signed a second time.

**Left.** Rosters that were passed over before this release stay without a voucher.

**Tests.** `s6_every_roster_of_a_rebuild_gets_its_voucher_though_the_witnesses_restart`, and `the_reports_of_a_roster_are_proved_by_a_voucher_that_is_signed_after_a_later_one`.
