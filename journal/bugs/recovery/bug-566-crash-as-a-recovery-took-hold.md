# Bug 566: a crash as a recovery took hold left a witness abstaining

**Found by** a test of crashes during a recovery.

**How it showed.** A reinstalled witness saved the recovery's roster, and crashed before it saved its mark. It abstained until a second recovery.

**Cause.** It became whole only in the event in which it learned of the recovery.

**Fix.** A start finishes that step, if the witness has countersigned the recovery, holds no record after it, and has a mark that names no lost lock since.

**Tests.** `o14_a_reinstalled_witness_that_crashes_as_the_recovery_takes_hold_needs_no_second_one`, which used to allow a second recovery.

**Cost.** None.
