# Bug 58, in part: the simulator's judge excused what was promised (partly fixed)

**Found by** the reviews of the last release.

**How it showed.** A review read the judge in `adversary/src/sim/judge` against the brief, and found eleven excuses, S1 to S11. Two planted faults passed it.

**Cause.** It looked at most things once, or only after healing, and its conditions were wider than the documents'.

| | The excuse | What is demanded now |
|---|---|---|
| S1 | Saved was asked once, and only of stations | At each tick, a station or witness that is not out holds each of the last 72 epochs' readings that another has held for two epochs |
| S2 | Any two honest gauges far apart ended On time | Only if the prompt honest gauges fail the tolerance rule |
| S3 | A lost share had 60 s | A station that has none gets one in two epochs, if witnesses that are not out hold its parts |
| S4 | A clock that was ahead was out for every epoch that it had shown | Two epochs ([bug 5](bug-05-early-signatures.md)) |
| S5 | Too many lying witnesses excused recovery for ever | Once they are swapped out, every member must take part and the reach must sign |
| S7 | One slow message allowed the tolerance | The exact range, if more honest reports come by the last call than there are liars |
| S8 | A witness's lost disk was a lie | Not where nobody lies and the stations keep theirs. `--any-disk` lets storms take any disk |
| S9 | A late message at the founding excused a lost key | It does not (bug 10) |
| S10 | The operator left a dead leaver on | It switches a witness off when `swap` would release it. `retire` no longer goes by who is honest (bug 2) |
| S11 | `missed` was never demanded at the deadline | It is, within 1 s, of a quorum of honest witnesses that have seen a reading since their last fault |

An epoch that a page lists as undecided is a breach if it has a reading, or a quorum of its honest witnesses was at hand.

**Tests.** `adversary/tests/attacks/excuses.rs`. The review saw those of S1 and S2 fail on 6cf2866. The others were not run against the old judge.

**Cost.** None to the product.

**What is left.** The first two have a test in that file which is expected to fail.

- S6: a lying witness that is merely seated, or one ambush, drops the right column of On time. The judge cannot tell in which epochs a liar has lied.
- S8: beside a liar, a witness's lost disk still counts as a lie ([bug 11](bug-11-liars-and-lost-disks.md)). No script runs `--any-disk`.
- S5: the old epochs' outcomes and pages are not demanded after such liars have left.
- S9: after a fork that too many faulty witnesses have caused, recovery and pages are not demanded. That is bugs 11 and 63.
- S10: the operator never hears a lying witness.
- S11: the order of publishing is the archive's, which the simulator does not run. One seed in 200 has 30 stations.
