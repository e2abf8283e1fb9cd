# Bug 17: one flipped bit in `proof.json` makes a relay deny every reading

**Found by** the reviews of the last release.

**How it showed.** With one digit of `first_epoch` changed, a relay said 404 for saved readings for good, and was healthy.

**Cause.** The file has no checksum, and a relay that has a proof takes no other.

**Fix.** The file says the key and the first epoch twice, once inside the proof. If they differ it counts as lost, and is fetched again.

**Tests.** `no_flipped_bit_in_a_relays_proof_makes_it_deny_a_reading` (`crates/relay/tests/relay/catching_up.rs`) flips a bit of each byte in turn.

**Cost.** None.

**Left.** Damage elsewhere in the proof is not noticed. It changes no outcome, but whoever fetches `proofs/key` from that relay must refuse it and ask another.
