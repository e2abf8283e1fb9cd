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
is all that `missed` rests on.

**Across a swap of witnesses** a review found false `missed` marks with no lying witness at all. Two closings leave the old
four no majority, but if one is the outgoing witness's, the new four have one. Stations behind a partition took such a pair
as grounds for a trial. After two swaps even three closings proved nothing, and no liar was needed. `tests/forks.rs` has the three
ways in which a second closing reached them, and each has its rule:

- A witness that keeps [the fence](one-successor.md) closes nothing behind it. So those epochs stay `unknown` until the swap is signed,
  which two bad witnesses can prevent for good.
- An answer names its sender's newest generation, and whoever is behind that takes only its readings.
- A closing's signature names the witnesses, because liars can pass it on. Naming the generation would let liars who hide any
  successor's signature keep some stations out of a trial.

## Appeals

**The problem.** Without witnesses the trial keeps the stations together only on a timely network. The simulator
and the fuzzer each found an epoch that stayed `unknown`, and I put it down to two or more liars. That was wrong:
`tests/appeals.rs` hung with one liar and with none. Three of six stations waive, and the other three get the
permit a moment later and give shares.

**Options**, argued and not measured:

1. *The permit always wins,* as with witnesses. One liar completes 15 waivers at a station that is then cut off,
   and signs with the rest: a false `missed` where none is allowed.
2. *One more fixed phase,* in which a waiver is taken back once 16 say that they have seen no quorum of them.
   The network can fail in that phase too, and the split is back. It is consensus, and needs ballots without end.
3. *A leader for each ballot.* Fourteen lying leaders take 70 s, and 30 s are allowed.
4. *No leader, and gossip before each vote.* Liars and two honest votes make a quorum that only the liars see.
   They show it to half the stations just before the next vote, for ever. The `appeal-relay` safeguard shows that.
5. *No leader, and Dolev-Strong before each vote.* Chosen. The clock starts each round, so no doubt need be relayed.

The waivers are round 0, so an epoch that nobody has a permit for costs one hop more than before, and never
reaches round 1 unless messages are lost.

**`missed` has to keep its proof.** Two liars can make one honest station say `missed`, and fall silent. The other
15 cannot sign without it. Nor can they take its word, and nor can it give in to theirs: each of those looks just like
a run with one liar in which that gives a false `missed`. So locks are signed, and the 16 are kept. Each pledge
repeats its window's missed epochs, so that one proof replaces the last. They are kept for 64 windows.

**Permits for two levels** prove two liars and a bad network, where a false `missed` is allowed. A station that has
seen both votes to miss, whatever the precedent. That gives no share, so no second signature is likelier, and the
judge no longer excuses such epochs.

**What a review found,** each with a script in `tests/appeals.rs` that failed first:

- *A false `missed` with no message of the appeal late.* A station that had voted in a later round threw the quorum of
  round 0 away, where it need only refuse to lock on it. Liars prompted two of twelve stations to waive just before a
  vote, and the rest waived after the next citations. The two held no precedent, took the permit and signed, while
  the rest said `missed`. Now a quorum of votes is always saved.
- *A clock an hour ahead* voted in that hour's round, and could then neither vote nor lock for an hour. Forgetting the
  vote is unsafe, since a liar may keep it. So a station votes only once 16 have spoken in the open epoch, or it is signed.
- *A station that said `missed` without a proof* no longer counted towards anybody's 16, as it had before appeals.
  Now it answers a vote to miss with its own vote and lock.

**What it costs.** One simulated run each, 30 stations without witnesses, hops of 40 to 60 ms. Bytes are those of
questions, answers, doubts and appeals.

| | Before | With appeals |
|---|---|---|
| One epoch without a permit: deadline to `missed` everywhere | 5,157 ms, 5 KB a station | 5,209 ms, 15 KB |
| A 16th station returns after 600 epochs | 11.1 s, 56 KB a station | 14.4 s, 95 KB |
| A 17th then learns of them | 1.1 s, 14 KB in all | 1.1 s, 122 KB |
| 8 waivers, 8 permits, 14 silent liars: healing to signed (local links) | never | 8.6 s |
| The same for 20 epochs at once | not run | 13.6 s |

At first a backlog of 30 split epochs did not end in 30 s. Stations showed each other only the newest four permits,
and a permit must be everywhere a round before it is signed. Now they take turns, and six stations need 14.2 s.

**What was run.** `basin-sim run --witnesses 0`: seeds 0 to 2,635 shortly before `21a756e`, and at that commit 2,041
from 200,000 with `--weather storm`. None left an epoch `unknown` or gave a false `missed` where one is forbidden. Seeds 377
and 200553 each lost an epoch that was owed on time, just after a liar showed an election that it had hidden.

## Before there is a key

A relay that had not yet heard of the first roster called every past epoch `unknown`, and the checker caught
it. `unknown` promises an outcome, and those epochs never get one. A 404 promises nothing: an open epoch is 404
too. So a server that has never pinned the key says 404. One that has, and has lost its disk, knows that there is a
past but not where it starts, and says `unknown` until a peer gives it the roster. The price: a server cut off since
before the key was made says 404 of signed epochs.
