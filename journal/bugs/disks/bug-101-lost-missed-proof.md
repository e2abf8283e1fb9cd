# Bug 101: a damaged proof of `missed` was never fetched again

**Found by** a reader of the code. The test below first showed it.

**How it showed.** The witnesses' proofs of a miss were damaged, and their marks were not. A station that came back said `unknown` until the page, though two other stations held the proof. So would a relay.

**Cause.** A node asks only for gaps, and takes a proof only for a gap.

**Fix** (H1, `history/mending.rs`). Once an epoch a witness checks one unsigned page for misses without a proof. It asks eight peers in turn for those, and takes what they give.
It keeps the mark. If it made a gap of that, it would vote again on an epoch whose lock it has erased.

**Test.** `h1_a_witness_fetches_a_proof_of_missed_that_its_disk_has_lost`, in `adversary/tests/lost_proofs.rs`. A safeguard.

**Cost.** A witness reads up to 72 outcomes an epoch. After a long outage the turn of a page comes once in as many epochs as there are unsigned pages. No message or file changes.
