# When may an epoch be called missed?

**The problem.** `missed` is final, and a liar may hold a signature that no honest station has seen.
Three closings of four witnesses settle it. The trouble is two stamps and two closings, where one
lying witness could be on either side; and reaches without witnesses.

**Options**, all argued and none measured, since they differ only under an exact attack:

1. *Ask 16 stations, wait 2Δ, and conclude.* A station that said "no permit" can be handed one a
   moment later, and sign.
2. *Forward signed closings, and conclude only 4Δ later.* That makes a false `missed` impossible on a
   timely network. But a permit slipped in at the right moment leaves some stations refusing and others
   signing, so the hoarded reading stays `unknown` for ever. That breaks the same promise, for twice
   the code. Every further level of waiting only moves that moment.
3. *A second Dolev-Strong on whether a permit exists.* It needs a starting time that all share, and a
   lying witness chooses when each station begins to doubt.
4. *Waivers.* A station that has asked, waited 2Δ and heard of no permit saves a promise never to
   sign, and 16 such promises make the epoch missed.

**Waivers** came first. They are safe under crashes and any delay, and with one liar even without
witnesses. But a lying witness beside an absent one could still get a false `missed` on a timely network,
where none is allowed: it shows the permit to two honest stations just as two others waive.

**Option 3 was right after all,** and my objection to it was wrong. The lying witness chooses when the first
station doubts, but if closings are signed, that station can make all the others doubt within Δ. Rounds of
2Δ absorb the difference. So now a *trial* comes before any waiver. It delays `missed` by 4.5 s when the
witnesses are split or there are none, and not at all when three of them have closed the epoch.
`crates/adversary/tests/trials.rs` shows the permit at every tenth of a second, and failed at first: two
stamps and two closings also counted as a deadlock, which skipped the trial. A deadlock now takes two true
quorums of decides, which no timely epoch has.

**What the simulator added.** Witnesses split two and two between rival *stamps* had closed nothing, so
nobody ever doubted, and the epoch stayed unknown. That now counts as doubt too.

A million epochs also left 11 runs with an epoch `unknown` for good: some honest stations had waived it,
the rest held its permit, and the liars helped neither side. A permit for a waived reading proves that
a witness lied or forgot, and then returning the reading is promised and a true `missed` is not. So
with witnesses, a permit now takes a reading's waiver back. Without them it cannot, since the waiver
is all that `missed` rests on. There the trial keeps the stations from parting in the first place.

## Before there is a key

A relay that had not yet heard of the first roster called every past epoch `unknown`, and the checker caught
it. `unknown` promises an outcome, and those epochs never get one. A 404 promises nothing: an open epoch is 404
too. So a server that has never pinned the key says 404. One that has, and has lost its disk, knows that there is a
past but not where it starts, and says `unknown` until a peer gives it the roster. The price: a server cut off since
before the key was made says 404 of signed epochs.
