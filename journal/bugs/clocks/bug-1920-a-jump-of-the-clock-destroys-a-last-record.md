# Bug 1920: a clock that jumps ahead destroys a station's last record

**Found by** an independent test of the fixes of bugs 1821 and 1823.

**How it shows.** A station starts in an outage, and records a crest on a right clock. It is swapped out, or its reach closes. Its clock then jumps an hour ahead, and its link comes back. The relay never gets the crest, and the leaver destroys its identity within 10 ms. A station that keeps its seat delivers the crest after the same jump.

**Cause.** `Record::send` calls `Record::date`, which assumes that others have borne the clock out. `send_the_record_before` calls it without anybody's word for the time. So `date` moves each entry an hour forward, past the end of the seat or the reach, and `end_before` drops it.

**Fix.** A last record with undated entries waits for three witnesses' answers about the time. It is dated by the earlier of their time and the station's own, and only then cut at the end of the seat or the reach.

**Test.** `crates/adversary/tests/parking/last_records.rs` crosses a swap, a closing and both with four clocks and three kinds of parking. On real processes: `test_a_last_record_outlasts_a_jump_of_the_clock`.
