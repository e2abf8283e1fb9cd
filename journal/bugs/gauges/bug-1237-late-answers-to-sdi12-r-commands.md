# Bug 1237: a late answer to an SDI-12 `R` command passed for a fresh one

**Found by** an independent test of the clients and connectors.

**How it showed.** A link held each answer for 7 s, within the 8 s that the manual allows. With `measure = "RC0"` and `max_age_s = 4`, `basin gauge` gave a level 7 s old again and again. The error is at most the link's delay.

**Cause.** Only a `D` command sets `may_owe_values` (`Bus::values` in `crates/node/src/sensor/sdi12.rs`). So the measurement after a failed `R` does not wait, and takes that one's answer. The fix of bug 861 left this out.

**Fix.** It is set before an `R` command too, and stays set. The next measurement then waits for every answer that is owed, also after a success.

**Tests.** `test_a_late_answer_to_a_command_that_only_fetches_is_not_taken_for_the_next`, in `interop/test_late_sdi12_answers.py`.

**Cost.** A sensor that misses an `R` command, as one that must wake does, is next asked after 8 s of silence.
