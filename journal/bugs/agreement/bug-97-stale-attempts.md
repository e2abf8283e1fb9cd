# Bug 97: a witness that woke late went through every attempt that it had missed

**Found by** the fuzzer of the live witness.

**How it showed.** With Δ at 7 ms, a witness that was seconds late was due again after each of 64 wakes in a row. Each time it signed and sent the items of an attempt that was long over. No answer was wrong.

**Cause.** The second view (A8) took one attempt for each wake, whatever the time.

**Fix.** It skips to the attempt that is under way. It still makes the first, and the one at the last call, which the stations wait for.

**Test.** `fuzz/regressions/witness-never-sleeps`, which `old_crashes_stay_fixed` runs.

**Cost.** None.
