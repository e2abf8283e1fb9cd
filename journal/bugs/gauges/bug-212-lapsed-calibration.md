# Bug 212: a calibration that lapsed stopped the reach until the next page

**Found by** an independent test of the fix of bugs 200 and 201.

**How it showed.** Two witnesses paused across the list's end. 53 epochs were missed after they were back.

**Cause.** The fix of bug 201 waits for the next record, and nobody proposed one.

**Fix.** A leader then proposes an empty record. A witness's own clock would not do, since the calibration may have been settled elsewhere.

**Tests.** `o11_a_calibration_that_lapses_holds_up_no_later_epoch`.

**Cost.** None.
