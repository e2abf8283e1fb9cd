# Bug 725: a recovery's newcomers without the pinned key called themselves reinstalled

**Found by** an independent test of the core, on real processes.

**How it showed.** They first started after the evidence was collected. All four witnesses countersigned, and nothing was signed.

**Cause.** Bug 532's fix assumes that a later witness runs before its roster's date, but a recovery is dated by its evidence. That test ran after the recovery had made the witness whole.

**Fix.** A recovery that a witness has countersigned ends that test too.

**Tests.** `o14_new_witnesses_that_start_late_and_without_the_pinned_key_vote`.
