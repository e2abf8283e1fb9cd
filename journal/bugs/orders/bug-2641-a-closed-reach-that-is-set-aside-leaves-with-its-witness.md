# Bug 2641: a witness that has set a closed reach aside is removed with its only history

**Found by** an independent test of the operator's tools.

**How it showed.** r02 closed while the relay was down, and four of its witnesses died and were replaced. `plan` refused to remove the fifth, as it should.
With `r02.toml` moved out of that witness's directory, the same plan passed without a warning. After the swap no server had r02's last readings (P13, P40). They were left only on the leaver's disk.
Step 3 of the changelog's upgrade moves that file at every witness. Only the runbook that it links to says to put it back, and nothing warns while it is away.

**Cause.** `can_spare` in `authority/closed_reaches.rs` takes a 404 for `reports/held` as proof that the witness holds nothing. It takes an empty list so too, though the witness may hold the readings. That passed once, ten seconds after a restore. With all clocks a day of epochs ahead, the reports did not expire, and the refusal held.

**Fix.** A leaver that shows no reports is judged like a dead one: a relay or a witness that stays must serve the reach. That deletes a case. Such a server must now also know of the closing, because one that is cut off goes on answering for `latest`.
Demanding a relay's receipt was rejected. No relay can give one for a reinstalled witness that lacks the reach, and a basin without a relay could swap none of them.

**Left.** Reports that only the leaver holds, and has set aside, go with it, as with a dead witness.

**Test.** `test_a_witness_stays_for_a_closed_reach_that_it_has_set_aside`. It now sets the reach aside at all five witnesses, as the upgrade does, since one may leave while the others serve the reach.
