# Bug 2030: a test's stalling witness waited for ever

**Found by** a full run of CI, which hung in `test_a_witness_that_stalls_holds_up_no_copying_from_the_others`.

**Cause.** The test's stand-in hung up on every request until one asked for `reports/held`, and then stalled. Since [bug 1820](../history/bug-1820-reports-left-with-their-witness.md) a witness asks for `reports/late` first, and begins again after a failure. So the awaited request never came, and each other request renewed the stand-in's timeout.

**Fix.** The stand-in stalls the first request for reports of either kind, and fails after a minute without one. The test demands what it did: the reports come from the other witnesses while that request is open.
