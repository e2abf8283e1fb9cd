# When liars confirm a generation that the honest cannot use

**The problem.** A successor needs 16 confirmations, and 14 may be lies. If one honest station
crashes during the ceremony, 15 honest stations hold the new shares. The liars can then stop the
reach for good, by refusing to sign or deal. Not erasing the old shares is only half the answer:
something must deal from them again.

**Three tries,** each broken by the simulator.

1. *Deal from the previous sharing when nothing has been signed for four epochs.* Crashing a station at
   each step of an obstructed swap showed two holes. Liars that go on signing but will not deal never
   trip it, and leave the station shareless. And if the outgoing station was honest, the old
   generation too has only 15 honest holders left in the roster.
2. *Also when a plea is a minute old, and recall the outgoing station as a dealer.* Storms then made
   three crippled generations in a row, which pushed the last sound one off a list of two.
3. *Keep the newest three and the oldest that is not known to be ended.* Each station says
   in its hello which generations it has seen ended, and the word of more than the liars counts.

That still left 8 of 26,300 random runs with a station shareless a minute after the storm. Their causes:

| Seeds at `3e91ec2` | Cause | What was done |
|---|---|---|
| 4395, 19465, 23495, 25036 | A rescue was an attempt of its own, for one ancestor in turn, and each station judged alone when one was due | below, 4 |
| 12504, 23711 | A successor had its permit, but the honest lacked a quorum of its shares and of the present ones. Unsigned, it barred every rescue | below, 5 |
| 21118 | Some had given a successor up, and the rest held its permit | successors are no longer given up |
| 9848 | The first key reached a bare quorum of the honest, and one lost its disk two epochs later | nothing can be: the judge now excuses it, if too many were out when the disk was lost |

4. *No rescue attempts at all* (chosen). Every hello says which sharings its station could deal, and
   the agreed hellos choose one. That needs no trigger, skips ancestors that nobody holds, and cannot back two
   results in one slot. Taking turns among those offered would let liars dodge the sound one by varying their
   offers, so the turn runs over the fixed list. Dealing all at once was the alternative: five times the bytes.
5. *Sign overdue permits with other shares.* All sharings fit one key. In a late hearing, the coordinators
   that no wave reaches try the ancestors. This also let the judge go back to demanding every outcome within
   30 s, which it had waived for permits. I thought that enough, until random runs ordered swaps: in 4 of 1,503
   stormy ones a permitted successor stayed unsigned, and the last sound sharing needed a station that had left. Rather than teach signing about
   guests, the reserve includes the latest ceremony's result, elected or not. The next 1,248 had no such failure. Signing
   [learned about guests after all](spare-hearings.md).

**Measured:** 730 swaps in storms, and every harm at every step, are in [the record of runs](first-design-testing.md#swaps).
The year is compressed: it has 5,018 epochs.

**Repairs as a nuisance.** A liar can plead for a share whenever it likes, and cannot be told from a station
that keeps losing its disk. Six repairs and then five minutes' wait broke the promise of a share within
60 s; so did forty and then ten minutes. The two promises meet at one number: the wait may be 60 s less
an obstructed repair. So after 8 repairs it is 30 s, the seat is named to the operator, and one is forgiven
each day. Liars can then have a ceremony every 35 s until they are swapped out.

**Not solved.** The first generation has no ancestor.

## An erased ancestor in the way

Seed 37148 ended with no sharing that the honest could deal. At first I took it for the known limit of four ancestors, and once it passed by luck after another change.
But both honest stations still held generation 5. They had erased 4, restarted, and forgotten that it was ended. So 4 stayed the oldest ancestor, and the fourth poor
generation pushed 5 out. That number is now saved. It cannot be worked out from the shares that are left, since a station may never have had the older one.

The same can still happen if fewer than 15 stations have seen a generation ended, and four poor ones follow.
