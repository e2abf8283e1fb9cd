# Bug 2300: an order for wire version 12 waived the founders' proof

**Found by** an independent test of the fix for [bug 2121](bug-2121-an-old-reachs-emptied-founder.md).

**How it showed.** The released program enacts `set wire_version 12` in a reach that was founded at version 12. An emptied founder of that reach then took the witnesses' word for the key, so lying witnesses could have given it a false one. The test on real programs showed the order, and not the false key.

**Cause.** That fix assumed that only a reach without a founders' proof is ever given the order.

**Fix.** That fix is undone, since a false key is worse than a wait that an operator can end.

**Test.** `k4_no_order_of_a_wire_version_makes_an_emptied_founder_take_a_key_without_a_proof`.
