# Bug 93: nobody signed a receipt's date

**Found by** a tester of the key's fixes, by reading.

**How it showed.** Whoever carried a receipt could give an old one today's date. An offline signer with an old `.rosters` file then took it as fresh, and would sign a second roster of one number ([bug 24](bug-24-two-rosters-of-one-number.md)).

**Cause.** The date was the fetcher's word. A fresh reading in the receipt would not do in its place, since a reading names no roster.

**Fix** (`authority/proofs.rs`). A receipt carries the witnesses' signed and dated reports. Its date counts as no later than 20 s after a quorum of them said that its roster is the last.

**Test.** `r2_whoever_carries_a_receipt_cannot_make_it_look_newer`, beside the fix.

**Cost.** The format of a receipt changed, and it grew by one report for each witness. Fetch a new one.
