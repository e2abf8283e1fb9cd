# Bug 92: a stale order outranked a later erasure

**Found by** a tester of the key's fixes, by reading.

**How it showed.** An offline signer with a new roster and an old receipt ordered a sharing kept that the log had since erased. A liar showed that order to the witnesses.
A station that had been down through the later erasure came back, and kept its erased share.

**Cause.** A node holds one erasure, and ranks them by roster first, so that no robbed authority of long ago can outrank a later one. The stale order had the newer roster and erased less.

**Fix** (`log/mod.rs`). An erasure that keeps the log's oldest sharing outranks every one that keeps an earlier sharing. It covers all that those do. A node still checks its signatures itself.

**Test.** `k6_a_stale_order_under_a_newer_roster_keeps_no_erased_share_alive` in `adversary/tests/attacks/old_secrets.rs`. It fails with the safeguard `k6-stale-order-is-overtaken` taken out.

**Cost.** None. No format changed.

**A tester of this fix** showed, in the simulator, that it did not reach a station that has left, which is sent no records. A lying witness showed it the stale order first,
and it kept its share. By rank it was ahead of the honest witnesses, so they told it nothing.

Now a node also gives its erasure to a member whose own ranks higher and keeps an earlier sharing (`node/catching_up.rs`). An erasure that two witnesses show counts as the log's.
One of the two is honest, so a robbed authority of long ago still outranks nothing. The test is `k6_a_stale_order_keeps_no_leavers_share_alive`, and its safeguard `k6-leaver-is-told-of-the-later-erasure`.
It costs one message from each witness in each epoch, while the two differ.
