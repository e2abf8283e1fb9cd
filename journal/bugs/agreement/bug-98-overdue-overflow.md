# Bug 98: a record with a first epoch near the end of time crashed a station

**Found by** the fuzzer of the live station. The mending of [bug 11](../recovery/bug-11-liars-and-lost-disks.md)'s hang had brought it in.

**How it showed.** A station stopped on an overflow. It takes a settled record with such an epoch, and so more lying witnesses than a reach bears.

**Cause.** The search for overdue epochs added a page's length to the first unpaged epoch.

**Fix.** The sum saturates.

**Test.** `fuzz/regressions/station-overdue-overflow`, which `old_crashes_stay_fixed` runs.

**Cost.** None.
