# Bug 2032: a dam's age was a second too high in a test

**Found by** a full run of CI, once in three. **It is open.**

**How it showed.** In `test_one_lying_witness_changes_nothing[-3600]` of `interop/test_dam_time.py`, a dam gave an age of 3,514 ms for a reading that was 2,369 ms old. The test allows 500 ms more. The error is on the safe side.

**Cause.** Unknown. The dam's log has no line for the 1.16 s before its challenge was answered, and a slow answer loosens its bound on the time by as much. We did not find out whether the scripted source or the dam was slow. The test is unchanged.
