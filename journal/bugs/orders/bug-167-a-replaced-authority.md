# Bug 167: an authority's key that had been replaced could still order an erasure

**Found by** a tester of the operator's tools, by reading.

**How it showed.** In a unit test. The authority's key was replaced, and the reach then made a sharing that nobody had confirmed. The old key ordered it kept, under the old roster.
One lying peer showed that order, and the station erased its old share. If liars have left the new sharing with too few honest holders, that loses the key.

**Cause.** An order is checked against the authority of the roster that it names. A witness lets none into the log that keeps a later roster's sharing, but a node that was shown one by a peer asked only whether its log had the sharing.

**Fix** (`log/mod.rs`). It now asks both. The authority signs under its newest roster, so no true order is refused.

**Test.** `k6_a_replaced_authority_cannot_order_a_later_rosters_sharing_kept`, with the safeguard `k6-order-keeps-no-later-rosters-sharing`.

**Cost.** None. No format changed.

## An order for a sharing of the old key's own time

**Cause.** Such an order is the same, byte for byte, as a true one from before the change, and an order never went stale. Only the log can tell which came before the change.

**Fix** (`Erasure::is_by_a_replaced_key`, `Log::may_settle`, `Log::is_of_this_log`). Once a node knows that the key has been replaced:

- A witness refuses the order when it is handed in or posted, and neither proposes it nor prevotes it afresh. It drops one that it holds, which would keep out the new key's.
  A record that is locked already is cited and settled as before, so no slot hangs.
- A member takes it from a record, or from a peer if its own log has settled that erasure or a later one. Two witnesses' word is not enough: one may lie, and the other may have missed the change.
- A node that has left is sent no records, and one on a dead branch has the wrong ones. These take it if two witnesses or 15 stations show it.

**Tests.** `k6_a_replaced_authority_cannot_order_a_sharing_of_its_own_time_kept`, and the four in `attacks/replaced_key.rs`, with the safeguards `k6-replaced-key…`.

**Cost.** A true order that is not settled when its key is replaced is dropped. The witnesses say so, and the operator signs it again with the new key. No format changed.
Nodes of an earlier release still take the order, so the rule holds only once all are upgraded.

## Still open: a node that has missed the change

It knows only the old key. It takes a rival roster if it is shown that first, and then refuses the true one. It takes that key's order to erase too, and counts as lying.
If it is a witness, it and a lying one can pass the order to a leaver. Both tests `r1_a_replaced_authority_cannot_lead_away_…` are expected to fail.

**Two rules were built, and undone.**

1. *A change of key wins.* A node gave up its rosters from some number on, if none of them changed the key and it was shown one of that number that did.
   The test `…_a_node_that_has_missed_the_change` passed. But with a rival that is itself a change of key, to one of the thief's, the node stayed with the rival.
   So the rule stops no thief who knows it, and it lets a roster be taken back after votes under it (R3).
2. *A node takes a roster from its peers only once more witnesses have shown it than may lie,* or an honest station must have. A lying witness could then no longer lead a sleeper away.
   But the thief needs no peer: it hands its roster in as an order, and `…_a_sleeper_by_an_order` failed as before.
   That way in cannot be closed alike. A new roster is known to nobody until one node takes it on the key's word alone, and the sleeper cannot tell the thief's order from such a one.
   The rule also broke R2, by which one honest node spreads a roster: `r2_a_roster_that_comes_after_its_date_costs_one_epoch_at_most` and `r1_bad_orders_are_refused_with_the_reason` failed.

**No rule at that node can mend it**, while the authority's signature alone makes a roster (R1). Say that it sleeps under roster `g`, whose key is A. Take two chains from there, X and Y.
Each begins with a change of key that A has signed, and then swaps every other member. In one world X is true, and a thief of A has made Y, with members that the thief runs. In the other Y is true and X the thief's.
The members of `g` have left in both, and have destroyed their identities. The node is shown the same bytes in both worlds, and the thief chooses the dates and which comes first.
So a rule that follows the true chain in one world follows the thief in the other. To prefer a change of key does not help, since both begin with one. To follow neither strands every node that sleeps through such swaps, with no thief at all.

To tell them apart, a roster would have to carry something that the thief cannot make, such as the signatures of a quorum of the witnesses before it.
That changes the format of every roster, and it gives up R1: the authority could no longer replace witnesses when too few are left to settle anything (K8), or change a stolen key then.
It has not been built.
