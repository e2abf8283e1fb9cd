# Bug 2500: a dead leader's round can fail the scenario `hoard-then-crash`

**Found by** a run of CI, and traced later. **It is open.** The fault is the product's, so the scenario is unchanged.

**How it showed.** Servers answered 503 for `latest`, 12.7 s after a blackout, when their two epochs of grace had ended.

**Cause.** The honest nodes restart in epoch T, and the lying witness `w1` stays dead. A server is current once it has a new reading, or the dark epochs are `missed`. Both can come late together:

1. Every witness sits out T+1 (C5), so it closes only in a round with a leader, which begins at least 3Δ after its deadline (C1). Until then no level is chosen for T+2 (C6).
2. Rounds last 8Δ, here 2 s, and begin by the Unix clock. The dead witness leads one in five. So the round that closes T+1 can begin 4.75 s after T+2's tick, in a period of 5.23 s.
3. The witnesses swear to `missed` only two periods after their start, since one of them is silent (C5). The first round that can do so is that same one.

So the chance is the time of day. We set the reach's phase so as to choose T+2's tick, with one run each. `w1` leads from 0 to 2,000 ms.

| T+2's tick, modulo 10,000 ms | T+2 | The scenario |
|--:|---|---|
| 7,230 | Signed after 2.35 s | Passed |
| 7,260, 7,270 and 7,280 | Missed | Passed, since no poll fell in the gap |
| 7,400 | Signed after 5.44 s, which is past its deadline | Failed: a relay answered 503 |
| 7,600 | Signed after 5.22 s | Passed |

That window is 3% of the clock, and a poll must then fall in a gap of 0.3 s or less. A slow machine widens both. Of 24 runs at unchosen ticks, begun six at a time, none failed.
At the default Δ of 150 ms the same wait is under 3 s, and fits the period.

**No fix was tried.** Passing over a silent leader would change the vote, and needs a model first. Steering the scenario's restart past the window would hide the bug.
