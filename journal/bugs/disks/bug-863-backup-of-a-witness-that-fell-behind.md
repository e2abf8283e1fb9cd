# Bug 863: the backup of a witness that had fallen behind was called whole

**Found by** an independent test of the operator's tools.

**How it showed.** A reach had stopped at one witness. Its backup had 72 of 301 epochs, and returned 0. A reach whose pinned key was missing was left out as having no history.

**Cause.** The end was compared only with that witness's own newest record, which had stopped too.

**Fix.** If a history ends two pages before the present, `backup witness` asks the witnesses for their newest signed page, and fails if that is two pages later. If none answers, it says that it cannot tell.
The clock alone was rejected as the judge: it would fail every backup of a basin that is down. `backup check` has only the file, and prints where it ends.

**Tests.** `test_a_backup_fails_if_its_witness_has_fallen_behind_the_others`, which failed without the fix.
