# Bug 36: witnesses whose clocks ran ahead together

**Found by** the reviews of the last release.

**How it showed.** Three witnesses' clocks were an hour fast for 15 s. They settled that hour as `missed`, which is final, and the next reading came 719 epochs later. A step of a year ended the reach.

**Cause.** A witness went by its own clock, and a quorum of them by theirs.

**Fix.** Rule T2: a witness votes only while 15 stations' clocks, carried forward by its monotonic one, are within a period behind its own. 14 liars can neither bear a clock out nor hold it back.

**Tests.** `adversary/tests/clocks/fast_witnesses.rs`: an hour, a year, a start a year ahead, a step while the stations are dark, and liars either way.

**Cost.** If three witnesses restart while fewer than 15 stations are up, new epochs are `unknown` and not `missed` until 15 are heard. So they are while 16 stations' clocks are behind.

**Left.** If 15 stations are ahead together with the witnesses, nothing in the reach knows better: that is what the end of a long blackout looks like.
The same holds for witnesses that drift together while the stations are dark. Fourteen of those 15 may be liars.
These two cases and the first cost each have a test that is expected to fail, in `fast_witnesses.rs` and `dark_stations.rs`.

**Found later,** by a reviewer of this fix. A position that had waited for a paused witness is behind. If it was the stations' last before they went dark, the witnesses
took their own clocks to be ahead, and marked no epoch until the stations were back. One station that died with its clock behind did the same beside 14 liars.
A station is now taken at the later time of its last two positions that came half a period apart. So a clock that was ahead counts for one position longer. Tests: `clocks/dark_stations.rs`.

**Why no rule can mend what is left.** A reach has no clock but its members'. In each case the witnesses see exactly what they see in another, in which the opposite is owed.

| The case | Its twin | What the twin owes |
|---|---|---|
| The witnesses, 14 liars and one honest station are an hour ahead. 15 honest stations give the right time | It is an hour later. The witnesses and 15 honest stations are right, and 14 liars and one wrong clock say that it is earlier. Any step that the witnesses saw was a correction | `missed`, since 16 honest stations cannot be reached |
| The witnesses drift together while the stations are dark | No clock drifts, and the dark lasts that much longer | `missed` |
| The witnesses restart with right clocks, and hear 14 stations that agree | They restart a year ahead, and those 14 lie | Nothing, for `missed` is final |

Asking for 16 stations would only move the first line by one station, and would leave its twin `unknown`. To abstain only when 15 live stations disagree with 15 was weighed too. The twin has no faulty witness, and the brief owes it `missed`; the case takes three wrong clocks among the witnesses besides.
In the third, one of the two must lose, and it is the one that heals when the stations are back.
It would take a clock from outside the reach, which all would then have to trust.
