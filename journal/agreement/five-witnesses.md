# Five witnesses

## The problem

Two quorums of three among four witnesses share two. So two that lie, or that are put back from copies, can get two readings signed across a partition, or have a signed epoch called missed.
`attacks/two_witnesses.rs` shows both. Earlier entries said that it takes seven witnesses to bear two. That is so only if the reach must also go on signing beside those two.

## The options

| Witnesses, quorum | Second reading or false `missed` beside two liars, over every split | Goes on signing beside |
|---|---|---|
| 4, 3 | yes | one |
| **5, 4** | no | one |
| 6, 5 | no | one |
| 7, 5 | no | two |

A swap of one of five passes through six. Their quorum was four, of which two share only two witnesses, so it is now five.

## The cost

These are single runs of `basin-sim measure --links field`, with 30 stations.

| | Epochs on time | Median, p99 | A station's bytes an epoch | A witness's bytes, CPU |
|---|--:|--:|--:|--:|
| Four witnesses | 100 of 100 | 443, 1,206 ms | 6,204 | 100 KB, 34 ms |
| Five | 100 of 100 | 450, 1,209 ms | 7,049 | 126 KB, 44 ms |
| Five, one dead, and 14 `patient` liars | 200 of 200 | 2,238, 4,030 ms | 10,056 | 137 KB, 46 ms |
| Five, one lying, and 14 `patient` liars | 200 of 200 | 2,630, 4,272 ms | 16,366 | 232 KB, 78 ms |

Two witnesses that are down still stop the reach, and there are now ten such pairs where there were six.

## Every rule that believed two

One number, `one_honest`, was "one more than a quorum may lack". Among four witnesses that is also one more than may lie. Among five the two differ, so each use had to be decided.

| Needs three, since the word is believed | Stays at two, since it only needs one that works |
|---|---|
| A station's proof of the time (T1), hearsay about the stations' clocks (T2), bearing out a tick (T3) | The rounds of the bids (A4), and so an epoch's longest time |
| Rosters of the old format (O10), following a new wire version (O11), undoing removals (O14), the witnesses that a recovery keeps (O12) | The witnesses on duty (A8) |
| Holding the history before a removal (R4), speaking for a removed station and dating a lost mark (C5) | A station's bound on its own start (A1). Liars harm it only by a time that is too early, and the second latest of four answers is never that |
| A dam's time, a relay's sources, a server's time (P2), and all that the command line reports | |

A wrong guess: the transport divided a witness's budget by the number of witnesses over four, rounded up. Five would have halved it.

## What six witnesses signed before

Rosters, records, locks and proofs of a six-witness reach have four votes, and must still verify. A roster does not say which release made it.

- **Accept four precommits, and demand five prevotes.** That is safe within one roster. But across a swap, four precommits of six share only two witnesses with four prevotes of five. Old locks would also have become invalid.
- **Go by the roster's wire version.** A charter has none, and the old program goes on voting for a moment under the roster that orders the new version.
- **Give the new votes another scope,** where the quorum has changed. This is what was built. Four votes count only in the old scope, in which no honest witness signs any more.

Shares that were split for six keepers took four parts, and now take three. The polynomial only loses its highest term, so the code that already joins parts of format 4 joins these too.
A keeper cannot repair a part of the old kind. That lasts until the next sharing, a day at most.

A recovery that an earlier release signed may keep two of five witnesses, so nodes still accept that. The signer demands three. The price is that a reach which loses three identities of five must be commissioned anew.
