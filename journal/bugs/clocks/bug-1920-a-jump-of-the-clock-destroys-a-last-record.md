# Bug 1920: a clock that jumps ahead destroys a station's last record (open)

**Found by** an independent test of the fixes of bugs 1821 and 1823.

**How it shows.** A station starts in an outage, and records a crest on a right clock. It is swapped out, or its reach closes. Its clock then jumps an hour ahead, and its link comes back. The relay never gets the crest, and the leaver destroys its identity within 10 ms. A station that keeps its seat delivers the crest after the same jump.

**Cause.** `Record::send` calls `Record::date`, which assumes that others have borne the clock out. `send_the_record_before` calls it without anybody's word for the time. So `date` moves each entry an hour forward, past the end of the seat or the reach, and `end_before` drops it.

**A fix to try.** Have a last record wait for the witnesses' time before it is dated, and call `date` before `end_before`. At the least, `date` must move nothing on an unconfirmed clock.

**Test.** `test_known_issue_a_last_record_outlasts_a_jump_of_the_clock`.
