# Bug 1921: a slow clock misdates a station's last record

**Found by** an independent test of the fixes of bugs 1821 and 1823.

**How it shows.** A station without a clock battery starts in an outage, and records a crest. It is swapped out, or its reach closes. Its link comes back before its clock is set. The relay then has its signed report of the crest for an epoch in which the river was calm, too early by the clock's error. A station that keeps its seat waits, and dates the crest rightly.

**Cause.** As in [bug 1920](bug-1920-a-jump-of-the-clock-destroys-a-last-record.md). `keep_the_record` asks `is_surely_not_slow` first, and `send_the_record_before` does not. It takes only a clock that has passed the date of the swap or the closing.

**Fix.** Witnesses tell a former station the time, also at rest. It sends no record with undated entries until three answers show that its clock is not slow.

**What is left.** A clock that stays slow for the day that the station waits costs the record. Dating by the witnesses' clocks alone would save it, but would destroy a right record whenever those clocks are ahead.

**Test.** `crates/adversary/tests/parking/last_records.rs` crosses a swap, a closing and both with four clocks and three kinds of parking. On real processes: `test_a_last_record_is_dated_despite_a_slow_clock`.
