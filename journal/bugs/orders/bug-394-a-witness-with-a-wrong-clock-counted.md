# Bug 394: a witness with a wrong clock counted as up, and was seated

**Found by** an independent test of the operator's tools, and one of keys and membership.

**How it showed.** With w1 12 s slow, `fleet` said 4/4, no alert fired, and `may-restart w2` stopped the reach. A newcomer that was 2 to 4 s off was seated beside a dead witness, and the log stopped.

**Cause.** A witness judged itself by the epoch of its own clock, which has always come if that is slow.

**Fix.** `node/fitness.rs` compares its clock with the other witnesses'. Beyond 2Δ, and at least 250 ms, it warns and reports that it does not vote, and a newcomer does not sign that it is ready. The desk also counts no witness that is two epochs from the others, or lacks 16 usable stations. A seated witness's word for a step has no such test: it would keep a reach whose log works from replacing a dead witness.

**Tests.** In `adversary/tests/orders/witnesses.rs`: `o5_a_newcomer_waits_for_a_right_clock_…` and `a_witness_whose_clock_is_off_…`. In `fleet/tests.rs`: `a_witness_in_another_epoch_…`.

**Cost.** None.
