# Bug 58: the simulator's judge excused what was promised

**Found by** the reviews of the last release.

**How it showed.** A review read the judge in `adversary/src/sim/judge` against the brief, and found eleven excuses, S1 to S11. Two planted faults passed it.

**Cause.** It looked at most things once, or only after healing, and its conditions were wider than the documents'.

| | The excuse | What is demanded now |
|---|---|---|
| S1 | Saved was asked once, and only of stations | At each tick, a station or witness that is not out holds each of the last 72 epochs' readings that another has held for two epochs |
| S2 | Any two honest gauges far apart ended On time | Only if the prompt honest gauges fail the tolerance rule |
| S3 | A lost share had 60 s | A station that has none gets one in two epochs, if witnesses that are not out hold its parts |
| S4 | A clock that was ahead was out for every epoch that it had shown | Two epochs ([bug 5](../clocks/bug-05-early-signatures.md)) |
| S5 | Too many lying witnesses excused recovery for ever | Once they are swapped out, every member must take part and the reach must sign |
| S6 | A lying witness that was merely seated dropped the right column of On time | Only in an epoch in which it sent anything else than its honest node would, kept a message from that node, or was out or cut off |
| S7 | One slow message allowed the tolerance | The exact range, if more honest reports come by the last call than there are liars |
| S8 | A witness's lost disk was a lie | Not where nobody lies and the stations keep theirs, nor beside liars while the honest stations are up and no link is cut. One lost disk whose mark is kept excuses no false `missed`, whatever is cut. `--any-disk` lets storms take any disk |
| S9 | A late message at the founding excused a lost key | It does not (bug 10) |
| S10 | The operator left a dead leaver on | It switches a witness off when `swap` would release it. `retire` no longer goes by who is honest (bug 2) |
| S11 | `missed` was never demanded at the deadline | It is, within 1 s, of a quorum of honest witnesses that have seen a reading since their last fault |

An epoch that a page lists as undecided is a breach if it has a reading, or a quorum of its honest witnesses was at hand.

**Tests.** `adversary/tests/attacks/excuses.rs`. The review saw those of S1 and S2 fail on 6cf2866. The others were not run against the old judge.

**Cost.** None to the product.

With S6 and S8 so narrowed, 460 fresh seeds with a lying witness had no breach. Of 156 storms that took any disk beside one, none had a false `missed`.
Three left an epoch `unknown` or unpaged beside silent liars, which the guarantees give as the price of lost disks there.

**What the judge still does not demand, and why.**

- S6: on time through a stall of the radios, in an epoch in which a witness lies or a liar with a clean record spoils the signing. Fewer than 16 honest stations are then reached in time, and the brief lets that epoch be missed.
- S8: no false `missed` beside a liar while signers are away, if a witness has lost its mark with its disk, or two have lost their disks. That is what is left of [bug 11](../recovery/bug-11-liars-and-lost-disks.md), which has its own failing test.
  For one disk whose mark is kept the judge does demand it, since the guarantees do. A reader found that it still excused that once a link was cut (`the_judge_finds_a_false_missed_…_though_links_are_cut`).
- S5, S9: the old epochs' outcomes, and pages, after more witnesses were faulty than may be. That is bugs 11 and 63, likewise.
- S10: the simulated operator never hears a lying witness. The real commands do, in the campaign's `swap-under-*` scenarios.
- S11: the order of publishing is the archive's, which the simulator does not run. The judges of real processes check it.

## A false alarm after a fork

Seed 45005206 on cae046e gave "node 6 signs a level that no honest station decided". Node 6 had itself decided 3405, and its share was for 3405.
All three witnesses lied and had forked the log, so it held shares of two sharings in one slot (K5). Two levels were decided, so the judge checked the share, but only against the first of those sharings.

It now tries each sharing that the signer holds in that slot, with each level. A share that fits none is a breach, as before. It skips the check only if there is one sharing and one level, where before one level was enough.
The test is `k5_a_signature_share_is_checked_against_both_sharings_of_a_forked_slot`. It fails with the old judge, and also plants shares that fit nothing.

**Checked by somebody else.** The old judge was wrong: put back, it reports a breach for true shares in that test. The new one checks every share that the old one did, and excuses only one that is valid under a sharing which its signer holds.
A judge that skipped the check for two sharings failed the test too. The seed itself was not run again.
