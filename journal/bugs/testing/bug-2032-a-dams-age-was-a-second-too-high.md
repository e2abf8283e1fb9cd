# Bug 2032: a dam's age was a second too high in a test

**Found by** a full run of CI, once in three. The likely cause is removed, but the failure itself never came again.

**How it showed.** In `test_one_lying_witness_changes_nothing[-3600]` of `interop/test_dam_time.py`, a dam gave an age of 3,514 ms for a reading that was 2,369 ms old. The test allows 500 ms more. The error is on the safe side.

**Cause.** The scripted witnesses read their clocks when the test's Python thread got round to the request. The dam must count all that delay as age, as its manual says.
In the failed run the dam's log shows two exchanges in a row of 1.6 and 1.2 s, and the source was still writing an answer that the dam had given up.
A source that is 0.67 s late for each request gives the same log and the same failure. Why the process was slow that day is unknown, and a slow dam is not strictly ruled out.

**Fix.** The scripted witnesses sign the time at which the kernel took the request. That is still after the dam drew its nonce, and the test's limits are the same.

**Test.** `test_the_age_does_not_depend_on_how_soon_this_process_runs` failed before, with an age 671 ms too high.

**What was ruled out.**

- The scripted source has a listening queue of five, and a dropped SYN costs a second. But with the first `accept` held up for 50 ms, 12 starts of a dam overflowed no queue, and no age was over 3 ms too high.
- One stall of 1.15 s, as by the garbage collector, at eight different moments. The dam asks again half a second later, and every run passed.
- Threads that earlier tests leave behind. In the 198 tests that run first, those used no processor time.
