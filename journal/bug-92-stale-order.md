# Bug 92: a stale order outranked a later erasure (partly fixed)

**Found by** a tester of the key's fixes, by reading.

**How it showed.** An offline signer with a new roster and an old receipt ordered a sharing kept that the log had since erased. A liar showed that order to the witnesses.
A station that had been down through the later erasure came back, and kept its erased share.

**Cause.** A node holds one erasure, and ranks them by roster first, so that no robbed authority of long ago can outrank a later one. The stale order had the newer roster and erased less.

**Fix** (`log/mod.rs`). An erasure that keeps the log's oldest sharing outranks every one that keeps an earlier sharing. It covers all that those do. A node still checks its signatures itself.

**Test.** `k6_a_stale_order_under_a_newer_roster_keeps_no_erased_share_alive` in `adversary/tests/attacks/old_secrets.rs`. It fails with the safeguard `k6-stale-order-is-overtaken` taken out.

**Cost.** None. No format changed.

**Left.** A tester of this fix showed, in the simulator, that it does not reach a station that has left, which is sent no records. A lying witness shows it the stale order first, and it keeps its share until a later erasure.
`k6_a_stale_order_keeps_no_leavers_share_alive` is expected to fail. No fix has been tried: witnesses could offer their erasure whenever it differs, and a leaver could take one that two of them show.
