# Bug 3: an order that named another reach's sharing erased every share

**Found by** the reviews of the last release.

**How it showed.** The operator signed `order retire --keep` with the name of another reach's sharing. The witnesses refused it, one liar passed it on, and every station erased its share.

**Cause.** The signer signed any name. A node obeyed any order with the authority's signature, by its slot alone.

**Fix.** The signer takes no name. It finds the sharing in a receipt of this reach, whose confirmations it checks (bug 2). And a node takes an order from a peer only if its own log has that sharing or
has gone past it, or two witnesses show it. The last is for a station that has left, which is sent no more records.

**Tests.** `k6_an_order_that_names_no_sharing_of_this_reach_erases_nothing` and `k6_a_leaver_erases_nothing_on_an_order…` in `adversary/tests/attacks/erasure.rs`. Both failed on 6cf2866.

**Cost.** A leaver that hears only one witness keeps its old share until it hears a second. No format changes.
