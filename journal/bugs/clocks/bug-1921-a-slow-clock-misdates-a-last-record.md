# Bug 1921: a slow clock misdates a station's last record (open)

**Found by** an independent test of the fixes of bugs 1821 and 1823.

**How it shows.** A station without a clock battery starts in an outage, and records a crest. It is swapped out, or its reach closes. Its link comes back before its clock is set. The relay then has its signed report of the crest for an epoch in which the river was calm, too early by the clock's error. A station that keeps its seat waits, and dates the crest rightly.

**Cause.** As in [bug 1920](bug-1920-a-jump-of-the-clock-destroys-a-last-record.md). `keep_the_record` asks `is_surely_not_slow` first, and `send_the_record_before` does not. It takes only a clock that has passed the date of the swap or the closing.

**A fix to try.** Witnesses answer a leaver's question about the time, and it signs no undated entry before that.

**Test.** `test_known_issue_a_last_record_is_dated_despite_a_slow_clock`.
