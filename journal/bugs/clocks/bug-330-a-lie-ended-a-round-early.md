# Bug 330: a lie about the present turned a 404 into a 503

**Found by** an independent test of the relay and its clients.

**How it showed.** Beside a lying witness and an honest one that was 0.8 s late, a station gave 503 for a coming epoch in 7 of 12 tries.

**Cause.** A round stopped after its first try of 500 ms if any quorum had answered. Two honest answers and a lie are a quorum that confirms no epoch as open.

**Fix.** A question names the epoch that it needs. After each try the round replies to everybody, and goes on only for those whose epoch is still in doubt. Holding every question for the whole round would have delayed `roster` and the dams.

**Tests.** `p2_a_liar_gains_no_more_than_by_silence_while_an_honest_witness_is_slow`.

**Cost.** Beside a liar and a dead witness, such a round takes 1.5 s, as it does beside two dead ones.
