# Bug 2032: a dam's age was a second too high in a test

**Found by** a full run of CI, once in three. **It is open.**

**How it showed.** In `test_one_lying_witness_changes_nothing[-3600]` of `interop/test_dam_time.py`, a dam gave an age of 3,514 ms for a reading that was 2,369 ms old. The test allows 500 ms more. The error is on the safe side.

**Cause.** Unknown. The dam's log has no line for the 1.16 s before its challenge was answered, and a slow answer loosens its bound on the time by as much. We did not find out whether the scripted source or the dam was slow. The test is unchanged.

**What was ruled out.** The scripted source has a listening queue of five, and a dropped SYN costs a second, which fitted the error. But with the first `accept` held up for 50 ms, 12 starts of a dam overflowed no queue, and no age was over 3 ms too high, on a machine with a load of 59.
A dam that has one slow answer at its start asks again half a second later, so one slow answer cannot have caused it either. In the failed run two requests in a row took over a second each, which points to the test's own process.
