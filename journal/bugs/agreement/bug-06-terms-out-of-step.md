# Bug 6: nodes in different terms

**Found by** the reviews of the last release.

**How it showed.** With 14 lying stations, one lying witness and nobody out, a reading was 465 mm out of range, or two levels were decided.
After a first fix, a proof made under an outdated roster still let the liars block 24 epochs of 24.

**Cause.** A witness ignores headers of another term than its own, and so neither objects nor shows two headers (A4). Liars could keep honest nodes in different terms for good, in two ways.
Proofs were ordered by epoch, and a newer proof of the same term was kept without being passed on. And whether a proof held depended on the rosters that a node knew.

**Fix.** Proofs are ordered by roster and then term. One holds under any roster that the node knows. Every proof that is kept is passed on, and stops a station's first view.
So whatever one honest node has kept, every other keeps too, or has something later.

**Tests.** `a11_saved_up_proofs_of_terms_…` in `saved_up.rs`, and `stray_terms.rs`. The reviews saw all four fail on 6cf2866.
The unit test `a11_a_term_takes_a_quorum…` asserted the order by epoch, and asserts the order by term now.

**Cost.** `Position.term` has another meaning on the wire.

**Left.** Sixteen keys of one old roster can make proofs of it, until a term begins under a later roster. Each sends an epoch to the second view. That takes more than 14 liars, and changes no level.
