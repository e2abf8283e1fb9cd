# Bug 167: an authority's key that had been replaced could still order an erasure

**Found by** a tester of the operator's tools, by reading.

**How it showed.** In a unit test. The authority's key was replaced, and the reach then made a sharing that nobody had confirmed. The old key ordered it kept, under the old roster.
One lying peer showed that order, and the station erased its old share. If liars have left the new sharing with too few honest holders, that loses the key.

**Cause.** An order is checked against the authority of the roster that it names. A witness lets none into the log that keeps a later roster's sharing, but a node that was shown one by a peer asked only whether its log had the sharing.

**Fix** (`log/mod.rs`). It now asks both. The authority signs under its newest roster, so no true order is refused.

**Test.** `k6_a_replaced_authority_cannot_order_a_later_rosters_sharing_kept`, with the safeguard `k6-order-keeps-no-later-rosters-sharing`.

**Cost.** None. No format changed.

**Still open.** Both need the old key in a thief's hands. No fix has been tried for either, since each changes a rule that others rest on.

- The old key can order a sharing of its own time kept, until an erasure has gone past that. Such an order is the same, byte for byte, as a true one from before the change, which never goes stale (K6).
  To refuse it, a node that has missed a true erasure would have to take the witnesses' word for it. Test: `k6_a_replaced_authority_cannot_order_a_sharing_of_its_own_time_kept`.
- A node that has missed the change knows only the old key. It takes a rival roster if it is shown that first, and then refuses the true one. To tell them apart it would need the word of witnesses,
  who may all have left since, and nobody votes on a roster (R1). Test: `r1_a_replaced_authority_cannot_lead_away_a_node_that_has_missed_the_change`.
