# Bug 49: erasures that hold up a swap

**Found by** the reviews of the last release.

**How it showed.** Liars piled up 60 sharings by pleading, and confirmed one in each round during a swap. It took 79 s, of the 60 allowed.

**Cause.** An erasure went before every other record, and ended a plan that dealt from an older sharing.

**Fix** (`keys/planner.rs`). An erasure takes only a round that no plan needs. One by confirmations is neither proposed nor prevoted if it would end the plan under way.

**Test.** `k6_erasures_that_liars_let_through_one_by_one_do_not_hold_up_a_swap`, in `adversary/tests/attacks/old_secrets.rs`. The review saw it fail on 6cf2866. Safeguard `k6-erasures-give-way`.

**Cost.** An erasure can wait for a plan that deals from an old sharing to end. The authority's order does not wait for that. No format changed.
