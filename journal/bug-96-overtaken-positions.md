# Bug 96: an old position undid a fresh one

**Found by** the simulator, on seed 20271660.

**How it showed.** Four honest witnesses held a quorum of decides, and none prevoted. The epoch was missed, though every message of its own was on time.

**Cause.** A storm had delayed some positions by just over a period, so each came shortly after the next one. A witness went by the last to come, took the other witnesses' clocks
to be over a period behind its own, and did not vote (T2). The next fresh positions came at 2Δ, after the decides.

**Fix.** A witness ignores a time that comes within half a period after a later one from the same peer.

**Test.** `t2_a_position_that_is_overtaken_by_the_next_costs_no_epoch` in `adversary/tests/clocks/late_positions.rs`. The seed passes.

**Cost.** None. A clock that is set back is believed from its next epoch's position on, as it was unless it reconnected first.
