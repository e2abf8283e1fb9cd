# Bug 96: an old position undid a fresh one

**Found by** the simulator, on seed 20271660, and on two more among storms.

**How it showed.** Four honest witnesses held a quorum of decides, and none prevoted. The epoch was missed, though every message of its own was on time.

**Cause.** A storm had delayed some positions by over a period, so each came after the next one. A witness went by the last to come, took the other witnesses' clocks
to be over a period behind its own, and did not vote (T2). The next fresh positions came at 2Δ, after the decides.

**Fix.** A witness ignores a time that comes within half a period after a later one from the same peer. And it takes two positions, made apart, to withdraw a witness's time, as it did a station's.

**Tests.** `adversary/tests/clocks/late_positions.rs`, one for each half of the fix. The seeds pass.

**Cost.** A witness's clock that was ahead bears the others' out for one more epoch after it is set right. They still need 15 stations' clocks too.
