# What a full link needs

## The problem

With links that carry half of the packets that the witnesses need, 2% of the capacity was signed on time ([bug 1910](../bugs/links/bug-1910-a-full-link-signs-nothing.md)).
All figures are of `scripts/bench-overload --reaches 24 --short-of link --times 2 --epochs 16 --busy 0.75`, one run each, on three cores of a shared machine. The link drops what exceeds its rate, after a burst of 200.

## Where the packets went

Packets that were offered to one witness in an epoch, counted on the loopback interface. Its link carried about 1,000.

| Epoch | All | New datagrams | Copies | Knocks | QUIC and dials |
|---|--:|--:|--:|--:|--:|
| Calm | 1,950 | 1,930 | 7 | 14 | 1 |
| 2nd, before | 22,335 | 3,102 | 14,474 | 3,767 | 991 |
| 5th, before | 10,252 | 419 | 1,116 | 6,369 | 2,333 |
| 2nd, after | 12,297 | 2,695 | 7,732 | 1,602 | 268 |
| 4th, after | 440 | 236 | 166 | 27 | 11 |

So the dials, which had been blamed, came last. Copies ended the connections, and knocks then kept the link full.

## The evidence

| Candidate | Verdict |
|---|---|
| Delays, as the earlier rule had it | A partition feigns them |
| Retries | A slow peer or a radio's stall feigns them |
| Holes among the stations' packets | Bad weather feigns them, and so do liars |
| **Those, and holes among the packets of most other witnesses** | Built. Only the witness's own link is on all those paths. It showed within two reviews |

Retries make up for loss that does not come of the load. So a link that also delivers far less than in calm is full, and the witness need not wait for late epochs.

## What was tried

Each row adds to the one before.

| Design | Of the capacity, on time | What went wrong |
|---|--:|---|
| Before | 2% | |
| The CPU's rule on the packets that arrive, and restraint in each datagram's flags | 8% | Notices and their acknowledgements kept the link full for five epochs. One witness took its cut for useless, and served every reach again |
| No acknowledgement of notices, and no stale copies. With 16 reaches | 9% | The rule's probes woke five reaches in a period, before any waking's packets had shown |
| After the first cut, the places follow the loss | 4% | The link never emptied: four late reaches, or even three, took all of it. Each had 150 packets an epoch from the other witnesses, against 40 in calm |
| A quarter of the places until the link has emptied | 22%, and 30% in the second half | The parked stations' first knocks came together, and drew a second cut |
| More patience before a later cut, and quicker probes. Two rivers in flood | 15%. The floods had 66% of their epochs, and all once the links were back | The probes filled the link again, and so did the growth by a quarter a period after its return |

What was kept has the last row's patience, the earlier row's probes, and a growth of 15% a period. [A doubling step](a-doubling-step-for-a-link.md) has since replaced that growth. In no run were more than 10 of the 24 reaches on time within 14 epochs of the links' return.

The wrong guess was that a cut to half of the capacity would do, as it does for the CPU. The two rows before that 4% did better only because their second cut went down to two places.

## What stands in the way

- The first three epochs are lost, because a station retries eight times before it can have heard of the restraint.
- Parked stations' knocks take 15% of this link, and a waking takes two to three epochs' packets.
- A link does not show its room, so only more reaches can find out that it is back. Packets of padding between the witnesses could, and were not tried.
- The witnesses' own repeats in a late epoch belong to the protocol, and were left alone.
