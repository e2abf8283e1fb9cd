# Leaving the first design

**The problem.** The first protocol kept its promises only as far as the last review had looked. It had ten agreement protocols, five copies of
Dolev-Strong, 51 kinds of message and 13,800 lines, with 41 files in one circle of imports. A million simulated epochs were clean, and a review then
[destroyed the key](../first-design/key-holes.md) in half an hour. The fixes for that left one more bound (repairs stop at 24 unerased generations), and a rule beside the bound.
It also could not run where its users are. Stations dialled each other, which carrier NAT forbids, and spent 110 KB an epoch: 57 GB a month.

Nearly all of it came from four choices, and the second design reverses each.

| It was | It is | What went with it |
|---|---|---|
| Stations talk to each other, lead and coordinate | They dial the witnesses, which do | deputies, waves, credit for the downlink, inbound ports |
| A witness speaks once | Witnesses run two-phase consensus | trials, waivers, appeals, polls, attestations |
| Stations elect the next roster | The authority dates it | elections, fences, clearances, hand-overs |
| A ceremony runs against the clock | It waits on a board | four paces, objections, appraisals, stoppage time |

**What was given up.** On a timely network the first design stayed unique and in range with all four witnesses lying. This one needs one witness
that is honest and up, or at most one that lies, since stations hear each other only through them. A relay now takes the key from a quorum of
witnesses, where it used to ask the founders. `--witnesses 0` remains for those who trust no server. Mending the first design once more was the other
option, and [key-holes.md](../first-design/key-holes.md) shows how that was going.

## Choices in building it

**Each record carries the log's whole state.** A log of changes would have to be replayed, and gains 87,600 pages a year. With the state in each
record, the newest one is all that an emptied node needs, and it names by hash the few entries that still matter. The price is 43 bytes in every
record for each unerased sharing.

**A roster travels as its difference from the last,** about 200 bytes, and is signed as its whole text. Every node keeps the whole chain, which is
1.5 MB after ten years of swaps. So "changes one member at most" is true by construction, and any old proof can be checked. Skipping ahead in the
chain would have saved that, and needed a second rule for the authority's own key.

**One board, with offers.** Flooding each post would send a dealing 870 times among stations. Comparing digests needs both sides to want the same
posts, and they do not. Offering names until each is answered costs nothing while nothing changes, and mends any loss by itself. Keys, dealings,
confirmations, scores and parts all use it, and none has a retry of its own.

**The keys have no steps.** At each upkeep a station compares its vault with the log, and does what is missing. A restart, an old disk and an absence
are all that one path.

**A node's messages to itself go through the driver,** so the consensus has no special case for its own vote, and `--witnesses 0` is one `Node` with both parts.

## Where the rules were mended

Before any test ran:

| Rule | As given | As built | Why |
|---|---|---|---|
| K2 | The limit is a time | It counts signed epochs | After a 29 s partition the plan had always "failed", and the next dealt from the oldest sharing, whose holders may have gone |
| K3 | No dealing in a plan that settled before the dealer started | None in a plan older than ten minutes | Otherwise a restart of everybody costs the whole attempt. What makes a replay dangerous is its age |
| K3 | Acknowledgements are posted | They go unsigned to each witness | They only shorten a wait, and would be 900 signatures to pass on |
| S1 | A station gives the permit to each witness that has not shown it | To any that asks | The locks already carry it, and a witness asks 2Δ after the deadline |
| R2, A11 | A station keeps to the older roster or term for that epoch | It stops when it learns the newer | The witness that told it carries no more for the older, so the wait in A5 would prove nothing |
| C5 | A witness hears from the other witnesses | And from stations, for up to two periods | With every witness emptied, it would call signed epochs missed |

Two hostile reviews then found 24 faults in a quarter of an hour, and reproduced ten. `crates/protocol/tests/attacks/` keeps those attacks, and the third review's.
The grave ones had one cause: **a node dropped what it could not act on yet, while the sender counted it as delivered.** The models have no time
before the tick, and one slot only, so they could not see it.

| What happened | The rule now |
|---|---|
| Two invented headers, sent before stations listen, used up a witness's one showing. One lying witness got 1,500 mm signed against 1,020 to 1,040 | A witness begins an epoch no sooner than its stations |
| An early chain was relayed once, to a witness whose clock was behind | An item before its attempt is only held |
| Among stations, a late roster or a withheld record made nodes drop locks: a false `missed`, a forked log, two keys | Seeing is not voting (C2, C4) |
| Precommits without decides stopped a node voting, and nobody coordinated them | Such a permit never leaves its station |
| A certificate shown to one station cost its vote, and deposed an honest leader | Only the leader's showing excuses a vote (A5) |
| "An epoch is settled under it" could be true with one honest witness knowing the roster | The authority waits until a quorum knows it (R2) |
| Liars acknowledged late dealings to the leader alone: 72 s for one plan | The leader takes the oldest (K4) |
| One liar convicted another and nobody pleaded, so `retire` waited for ever | A barred dealer is itself a cause (K2) |
| Pleas added 14 sharings a day for ever | A wait halves only while nothing old is unerased (K2) |

A third review, of those fixes, found eight more, and reproduced seven. One was a fix's own doing.

| What happened | The rule now |
|---|---|
| Among stations, liars held the founding's record back until the first epoch had begun: two permits | A station votes only if it knew of the founding well before the tick (K4) |
| My limit on past keys let liars keep witnesses on different keys, and no plan passed | It applies only to what an author sends itself (K1) |
| A proposal of 254 KB was passed on unread, by all to all | Only the signed hash is passed on (C4) |
| A Δ that was too short could not be taken back | The consensus's Δ is never below the charter's |
| A key posted while the clock was ahead was never replaced | Future keys go from the disk too (K1) |

A newcomer then traced the argument for a swap of witnesses from the rules to the code, and one step was false.

| What happened | The rule now |
|---|---|
| A witness prevoted a level, and restarted with its clock a second back. Liars kept their decides until it had been up for a period, and it prevoted again: two permits, with one lying witness. It would prevote `missed` too | The period must have passed by the epoch's tick, and that holds for `missed` as well (C5). A restarted witness's wait grows by about 3Δ |
| After such a restart it also prevoted two records in one round, which is the first step of a fork | After a restart it sits out all rounds for a period (C5) |
| A signed page that came before its record displaced a witness's permit, and the witness could vote on that epoch again. No breach was made of it | A signed page ends the voting (C5) |

A witness that finds its disk empty does not wait that period, or every founding would take 5 s longer. It is faulty for the open slots in any case.
Saving each vote was the other option. It would put a sync on every epoch's path, and do nothing for an old disk.

A fourth review, of those fixes, found no wrong answer, and reproduced two faults at `d2b2c86`:

- A lying witness can cost a reach its first two epochs. Liars acknowledge the founding's dealings for its round alone, and it keeps the prevotes. It shows that lock
  up to 20 s later, when the record's `first_epoch` has passed (K4).
- The limit on past keys does not hold for keys that another liar passes on (K1). In one period an honest witness saved and passed on 1,079 of them.
  Among stations that was 5.9 MB from one honest node, and 3.6 MB from the next.

A full basin of bad dealers on a quarter of the cores that it needs lost one reach's key at its founding. No honest station got to complain within the
5 s, so only liars held shares. Later sharings have an older one to fall back on; the first has none, and now waits the whole 20 s (K4).

One claim was narrowed instead. A decryption key that serves two sharings opens both, so the earlier is erased only with the later. Erasing the key
sooner would let a lying leader name keys that nobody holds any more.

**Wrong guesses.** I preferred the dealings with most acknowledgements, to protect absent members, and that was the 72 s. I checked signature shares
only in their sum, to save the leader's time; a liar was then picked again before it was found out, and could spoil two attempts. Shares are now
checked one by one, but only when a second attempt is about to start.

I also let a coordinator wait up to 3Δ before any attempt, for signers with a better record. A silent liar with a clean record is such a signer, so 14
attempts took longer than the period after which liars may offer again. On a starved machine one permit then took 54 s to sign. Only the first attempt waits long now.
