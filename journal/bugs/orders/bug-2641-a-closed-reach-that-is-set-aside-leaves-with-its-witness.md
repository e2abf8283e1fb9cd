# Bug 2641: a witness that has set a closed reach aside is removed with its only history

**Found by** an independent test of the operator's tools.

**How it showed.** r02 closed while the relay was down, and four of its witnesses died and were replaced. `plan` refused to remove the fifth, as it should.
With `r02.toml` moved out of that witness's directory, the same plan passed without a warning. After the swap no server had r02's last readings (P13, P40). They were left only on the leaver's disk.
Step 3 of the changelog's upgrade moves that file at every witness. Only the runbook that it links to says to put it back, and nothing warns while it is away.

**Cause.** `can_spare` in `authority/closed_reaches.rs` takes a 404 for `reports/held` as proof that the witness holds nothing. It takes an empty list so too, though the witness may hold the readings. That passed once, ten seconds after a restore. With all clocks a day of epochs ahead, the reports did not expire, and the refusal held.

**A fix to try.** After a 404 or an empty list, still demand that a relay has every outcome up to the closing. Add the step that puts the files back to the changelog.

**Test.** `test_known_issue_a_witness_stays_for_a_closed_reach_that_it_has_set_aside` in `interop/test_orders_beside_idle_reaches.py`.
