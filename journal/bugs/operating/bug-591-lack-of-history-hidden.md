# Bug 591: another warning hid that a witness lacks history

**Found by** an independent test of the operator's tools.

**How it showed.** With one station's clock 15 ms off, `basin fleet` showed that warning in place of `it lacks old history`. The runbook then had the next witness emptied, and the oldest readings were lost at all four.

**Cause.** A node tells the desk only its first warning, and this one came after the protocol's.

**Fix.** It comes first.

**Tests.** `a_witness_that_lacks_history_says_so_before_all_else`.
