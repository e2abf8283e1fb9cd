# Bug 198: RTU: a stray byte hid the answer, and a late one was taken

**Found by** an independent test of the connectors.

**How it showed.** A zero before each answer meant no level. After a pause, a level 1.1 periods old was reported.

**Cause.** The decoder took the zero for a frame's start. The pause after a timeout counted samples, not time.

**Fix.** Bytes before the unit's number are dropped. Framing by silence cannot be seen through USB or TCP. The pause is of time, and a station that is too late asks nothing.

**Tests.** `stray_bytes_before_an_echo_or_an_answer_are_passed_over`, `the_pause_after_an_unanswered_question_is_of_time_and_not_of_samples`.
