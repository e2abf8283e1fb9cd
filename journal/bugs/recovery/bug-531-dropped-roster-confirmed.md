# Bug 531: a server that had missed a recovery served a dropped roster

**Found by** reading the code.

**How it showed.** `roster` gave the stations of a branch that a recovery had undone.

**Cause.** A witness's answer named only a generation, and a recovery can use one again.

**Fix.** After a recovery the answer adds the recovery's number times 2³², as the log's slots do. A server or dam that lacks the recovery finds the witness ahead. A new field would have changed the signed text, which dams of the last release check.

**Tests.** `p2_a_server_on_a_dropped_branch_gives_no_roster`, `witnesses_confirm_no_voucher_that_a_recovery_has_dropped`, `p1_witnesses_name_a_roster_from_its_date_on_…`. The first was expected to fail, with answers that no server could have told from true ones.

**Cost.** In a reach that has been recovered, an earlier relay confirms nothing until it is upgraded.
