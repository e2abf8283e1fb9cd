# Bug 702: `backup restore` said "Restored" without a reach whose charter was damaged

**Found by** an independent test of the operator's tools.

**How it showed.** The command returned 0, and said that the witness did not serve that reach.

**Cause.** It dropped the errors from reading the charters.

**Fix.** It restores the other reaches, and then fails with the charter's error.

**Tests.** `restore_a_witness`, in `crates/basin/tests/cli/joining.rs`.

**Cost.** None.
