# Signing when the honest lack the shares in force

**The problem.** A run [on separate machines](first-design-testing.md#power-loss-and-partitions-on-separate-machines) among 14 `hoard`
liars missed three epochs that were owed, and failed 121 answers on Saved. Hoarders help with every ceremony, and spoil
every attempt to sign. The simulator's judge had seen neither fault, for it excuses an epoch while an honest station lacks its
share. A client cannot see that, so `tests/handovers.rs` excuses only the two epochs after a station's return. Its cases
failed on the spot.

**The missed epochs.** A successor tried its own shares only two epochs after its poll, so the first epoch of the new roster
was lost whenever the old shares could not sign. That needs no storm: swapping a *dead* station among 14 hoarders lost it too,
in the simulator and in three runs of three on real processes with the protocol of `7bf4da0`.

- *Try its own shares when somebody pleads.* A dead station does not plead.
- *Try them instead of the old ones.* A successor can lack a share too, and nobody can say so until it is signed.
- *Sign its readings before it is signed itself.* Witnesses and relays would have to believe a roster that nobody can check.
- *Try both at the first tick* (chosen). Fifteen coordinators include an honest one, and there are two such groups. With 30 stations
  and hops of 20 to 30 ms, the new roster's first reading takes 1.4 s.

My first version passed in the simulator and lost two epochs on real processes. The newcomer had its permit from the coordinators,
and in one epoch of 30 it is the only honest one of them. Sixteen stations now send it, and the test goes through the rota.

**Saved.** Two honest stations were down while a third was swapped out. That left 14 honest holders of the new shares, and 15 of the old
in the roster. The liars signed a reading with the help of two, and the relay took it from them. Every honest station had it 27 s after
the last fault, so the limit of 30 s held. What broke was that a station which has been back for two epochs returns whatever has been served.
The checker was right, and two things were changed.

- *The station that has left signs too.* It has the sixteenth share. But it hears of no trial or waiver, so on a permit alone two such
  stations would let liars sign an epoch that had been given up. It therefore waits until a quorum of the present stations summon it.
  The same serves the open epoch, once the generation has left a permit overdue. A plea alone is not enough for that, or liars could
  double the work of every epoch.
- *The relay hands on what only liars have.* That holds even when nothing can be signed, as while a dead station's successor is unsigned.
  It sends nothing while 15 stations stream each reading. The other way, that stations ask relays, would have had them know their relays.

**How long the relay tries, and what that costs.** At first for 120 s, "longer than a repair may take", until one took 121. It is now an hour.
That made two more things matter. Four epochs that a liar falsely called signed used up each round, and a reading that the relay had
fetched, and not been streamed, was never handed on. Both were found by reading.

I had also thought it free on a healthy basin, but it woke five times an epoch for each reach. Four relays followed the same four reaches,
two of them built at `e99e394`, before any handing on. Their CPU ms a reach-epoch, over two spans of 50 s:

| | `e99e394` | Handing on |
|---|--:|--:|
| A round every second | 3.04 to 3.30 | 3.44 to 3.91 |
| A round at the deadline, and more only while something is scarce | 3.41 to 3.67 | 3.41 to 3.57 |

The machine was shared, so only the figures within a row compare.

**A hearing names its sharing.** There had been three ways to say which shares sign: a hearing dated an epoch early, the parity of its
epoch, and the coordinator's rank. None could tell a station that has left what is wanted of it. The name is now in the message, and
`station/hearings.rs` alone says who coordinates what. A station takes offers only for the usual hearing and the one spare that is its turn,
so a liar cannot open others.

**The first epoch that needs the old shares was always late.** On real processes, 15 honest stations held the shares in force, and
liars only older ones. The epoch after a disk was lost took 5.1 s, and so did the one after every restart of all, for a station tried the
old shares only once it had seen a permit go overdue, and it kept that in memory. When the 14 liars were killed, and came back 3.1 s into an
epoch, that epoch took 4.9 s and the next 5.25. Nothing could be signed before they were back, but then they went through the narrow waves.
The simulator gave the same picture, with 8 stations of which 3 return after 3.5 s:

| ms, simulated | That epoch | The next | The one after |
|---|--:|--:|--:|
| Before | 4,405 | 5,006 | 906 |
| After | 3,508 | 1,356 | 461 |

- A station that gets a reading's permit after 6Δ, and has decided nothing, starts with the widest wave.
- If anybody pleads, the old shares are tried once the widest wave has had 3Δ. Not in the second half of an epoch whose attempts are running:
  liars can plead at will, and the worst epoch has no time for twice the work. So a slow epoch among stalling liars can still be the one that
  teaches this. Saving the lesson on the disk would have helped only after a restart.

**An epoch among hoarders took 5.0 s because that was when the relay handed it on.** I looked for what it spent its time on, and there was nothing:
with a disk lost, the honest had 15 shares until the repair, which took 12 s in one run and 17 s in the next. The relay had the reading after
0.3 s. It now hands it on after half a second, and a station counts that as a slow signature, so that it still learns not to wait for a hoarding leader.
On loopback, with 14 hoarders and one station killed and brought back on an empty disk, the three epochs until the repair reached an honest
station after 5,020, 5,101 and 2,802 ms at `e565b00`, and now after 762, 760 and 2,349 (one run each). Hoarders that show the relay nothing still cost those epochs.

**Not solved.** A reading that liars show to one client alone, while no sharing has 16 honest holders alive, waits for the ceremony.
