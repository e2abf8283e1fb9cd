# Bug 600: `fleet` showed a station that spoils signatures as `ok`

**Found by** a trial of the runbooks.

**How it showed.** A station that reported on time and gave false signature shares counted in the margin.

**Cause.** Health looked only at reports.

**Fix.** A false share makes it `flagged` for a day, at each witness that gets one.

**Still open.** A station that only withholds shares. The coordinators' strikes cannot show that: a station with one strike is seldom called again, so an honest radio that stalled once keeps the same record. In 1,000 simulated epochs of 30 stations on stalling radios, a station that withheld every share was called 8 times, and each honest one left 2 to 9 calls without a share. To flag an unanswered last call would have flagged 3 honest stations of 29. Honest ones nearly always answer late with the signature, but a liar can do the same. Extra calls as a test would use up the nonces of stations that a reading may need.

**Tests.** `a_station_that_gives_false_shares_is_flagged`, and `known_issue_a_station_that_withholds_its_shares_is_not_ok`.

**Cost.** An older `basin fleet` cannot read a report with this cause.
