# Bug 1833: the reports of a roster that never got a voucher have no proof (open)

**Found by** a reading of the code against the promises.

**How it showed.** A roster was replaced before it had a voucher, and the last voucher names too few of its stations. `epochs/EPOCH/reports` stays 404 for its epochs. The relay keeps the reports, and `reports?raw=yes` gives them.

**Cause.** An answer's only proof of its authors is a voucher that is dated at or before the epoch.

**Why it stays.** A later voucher alone would be unsound: it names the stations of another time, and those may be other liars. The sound proof is the chain of rosters from that voucher back. Every client that checks reports would have to read it, so it was not built.

**Test.** `known_issue_the_reports_of_a_roster_that_never_got_a_voucher…` in `crates/relay/tests/relay/reports.rs`.
