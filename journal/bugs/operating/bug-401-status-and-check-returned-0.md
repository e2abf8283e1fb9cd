# Bug 401: `status` and `check` returned 0 for what does not work

**Found by** an independent test of the operator's tools.

**How it showed.** `status desk` passed with every witness down, and hid a reach whose charter was damaged. `check` passed a relay with another charter's pins, and an absent gauge program. Both passed anything once their output was closed.

**Cause.** The desk's key was not read, and no key counted as no failure. A bad charter was dropped if another loaded. `check` lacked those tests.

**Fix.** `status` reads the desk's and a relay's keys, fails if no witness answers, and reports charters as `fleet` does. `check` has the missing tests. A closed output is reported last.

**Tests.** `a_desks_status_fails_for_a_damaged_charter_…` and `each_error_names_its_key`.

**Cost.** None.
