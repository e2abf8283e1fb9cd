# The witnesses choose the level

## The problem

Among 14 liars every step needs all 16 honest radios, and the stations' agreement took three to six such steps in a row.
With the liar `patient`, 8 of 480 epochs were late on `field` links. So the witnesses, which are on wires, now agree first, and a radio answers twice: with its report and with its share.
The stations' agreement, with its blame mended, is commit `7f72c71`.

This entry is about the witnesses' side (A1-A5, A7, C6), and the places where the modelled design did not survive the code.

## What was mended

| The design said | What is wrong with that | What is built |
|---|---|---|
| Bids, echoes and answers to echoes never wait for a disk | The daemon syncs on the machine's own thread. A lane that passes unsynced writes would still wait for a sync in progress, so only the simulator would have kept the rule | Each goes before the writes of its own event. A sync counts in a hop's Δ/2, as it did before. It is worth doing once syncs have their own thread |
| Nothing about a roster that comes within its epoch | A witness that begins afresh has lost the honest reports, which are sent once, while liars send theirs again | It signs a new view, but keeps the reports and the stations' waits |
| Under T3 a witness closes at 1½Δ | A fast clock has passed that already, and Δ/2 after the fifteenth report is too soon for a held station | 1½Δ after the fifteenth report too |
| Only proposals of rosters that R3 allows count | Three liars hide a roster, have one level signed under an old one, and then reveal it | A saved proposal counts for good. A roster disallows a rival only if it was known Δ before the tick |
| C6's wait ends only at two proposals | Stations also refuse a permit whose proposal such a roster disallows, and an epoch that was settled as `missed` too | Those end it as well |
| A witness answers every echo under a page with the record | A record has kilobytes and an echo 20 bytes | Once an epoch for each station. One record covers every paged epoch |
| A node keeps proposals until it holds the page | Three liars settle a page, then a record without it, and have a second level signed | Only a recovery takes a page back |
| The slowest timely epoch ends at 4,925 ms | It ended at 5,080. After the last call the wait for a fourth view added a hop, and the second attempt paused for Δ/3 | That wait counts from the witness's own closing, and the pause ends 15Δ before the deadline: 4,955 ms. To drop the wait altogether would let stations alone split the first bids |
| Turns go on until the deadline | A liar can bid for any turn, and each bid is kept | 32 turns. 17 fit in an epoch |
| Timers run out when their time comes | A witness that was paused would close on the first message of its backlog | They run out only at a wake, which follows the mail |

The judge did not flag that slowest epoch. On links of exactly Δ/2, it saw some messages from witnesses to honest stations take longer, so it counted those stations as out. The test therefore asserts the deadline itself.

## Choices

**A level has a new digest.** With the old one, a liar could strip the reports from a permit and show it as the bare precommits of data format 6. The rules for those would then have stayed open to attack for good.
Now it takes three liars to bring them into play. Those did get an honest witness blamed, in three places that joined old precommits with a new proposal.

**A lock carries its proposal, even in round 0,** where that repeats the lock's own votes (200 bytes). Later rounds and permits need it, and one type for all is simpler.

**Reports in bids.** A relayed bid must be checkable as it arrives, or Dolev-Strong's timing fails. There are up to 36 messages of bids in a turn.

| Option | A bid's size | |
|---|--:|---|
| Every report, every time | 2.4 KB | 86 KB a turn |
| Name reports, and fetch those that are lacking | 0.5 KB | A station that signs three reports costs a round trip, and so splits a turn |
| Leave out what was sent before | 0.5 KB | One lost message spoils all later ones |
| **Leave out the signatures that the receiver has itself shown** | 0.5 KB | Each message stands alone, so it can be lost, reordered or sent as a datagram |

The sizes are worked out from the encoding. Only the last was built. It has one trap: a witness keeps two reports of an author, so it must never pass on a third, which others would then cite.

## Left as it was

- A lying witness can cost Δ/2 for its view and one turn of bids, 375 ms in all. An opening round, in which the epoch's coordinator names three bids for all to take the median of, would save about 2Δ in three epochs of four.
  It would add Δ in the fourth, and two hops to every epoch. That was worked out, and not built.
- The least period for a given Δ. Rosters were accepted by it, and the slowest epoch is no longer than before.
- Every witness passes the signature on to every station. That costs bytes, but no station depends on one link for it.
