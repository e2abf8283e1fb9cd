# Bug 597: a wrong key was backed up as the authority

**Found by** an independent test of the operator's tools.

**How it showed.** With a `--dir` that had no charter yet, any key made a `sound` backup. A new key could not be backed up with the desk before it took over.

**Cause.** Only charters were compared.

**Fix.** Before the first charter the enrolment must name the key. `--key-only` backs up one that nothing names yet.

**Tests.** `a_wrong_key_is_not_backed_up_before_the_first_charter_either`.
