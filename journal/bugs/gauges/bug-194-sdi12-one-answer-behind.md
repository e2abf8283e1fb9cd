# Bug 194: SDI-12 answers were one behind

**Found by** an independent test of the connectors.

**How it showed.** After a retry, a temperature was read as the level, with a right CRC.

**Cause.** Both the command and its retry were answered.

**Fix.** Each repeat leaves a copy of the answer owed, which is passed over whenever it comes. Waiting for a quiet line was rejected: no wait is long enough for every adapter.

**Tests.** `the_answer_to_a_retry_is_not_taken_for_the_next_commands`, `a_late_service_request_is_no_answer`.

**Cost.** A measurement begins with up to 55 ms of listening. Two equal answers after a retry cost one more.
