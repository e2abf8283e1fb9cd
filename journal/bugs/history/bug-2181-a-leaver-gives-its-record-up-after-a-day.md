# Bug 2181: a station that has left gives its record up after a day

**Found by** a review of the known issues.

**How it showed.** A station was swapped out in an outage, or its reach closed. The witnesses were then away for a day, or the station's clock stayed slow. It destroyed its identity, and with that the only means to sign its record.

**Cause.** The day was arbitrary, and only a clock that was not slow could date the record.

**Fix.** The station waits 60 days, after which the witnesses would drop a leaver's record anyway. If three witnesses find its clock slow and have settled the epoch that it shows, it dates the record by their time. Their settling rules out that only their clocks are wrong, which [bug 1921](../clocks/bug-1921-a-slow-clock-misdates-a-last-record.md) had feared.

**Cost.** A leaver with an unsent record keeps its identity for longer. Its shares still go at once, and a leaver that is switched off has always kept both.

**Tests.** `a_leaver_gives_its_record_to_witnesses_that_were_away_for_days` and `a_leaver_whose_clock_stays_slow_dates_its_record_by_the_witnesses`. The test that demanded the identity's end after a day demanded this loss, and now demands it after 60 days.

**Left.** A closed reach settles nothing more, so there a clock that is slow but past the closing must be set right within those 60 days.
