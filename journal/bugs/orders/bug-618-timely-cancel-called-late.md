# Bug 618: a `cancel` that had worked was called too late

**Found by** an independent test of the fixes.

**How it showed.** A stolen station was vacated between the plan of a cancellation and its sending. The command failed, and advised undoing the vacate.

**Cause.** Bug 606 took every list since the plan for one that was to be killed.

**Fix.** That holds only for a `cancel` whose plan knew of nothing to take back.

**Tests.** `a_cancellation_that_has_stopped_its_step_is_not_late_for_another`.
