# The proofs of missed epochs belong to the archive

**The problem.** While a reach has too few stations, its witnesses settle every epoch as missed, each with a proof of about 250 bytes. No page can be
signed meanwhile, so none was ever dropped. Each node kept them all in memory and in its saved state, which is meant to be small and is rewritten
whole: 4 MB a day for each reach, 140 MB at a witness of 32. The archive kept a second copy, capped at 2 MiB, so after some hours a new relay could not learn the oldest.

| Option | Why not |
|---|---|
| Drop the oldest | A station that comes back could never learn those epochs. It would sign no page, and say `unknown` for ever |
| Settle a run of missed epochs again, as one span | It needs votes on closed slots, which C5 forbids, or a second kind of proof |
| Vote in round 0 on the whole run so far | Witnesses must agree where the run began, or the round is lost |

**The choice.** The proofs are history, so they are kept as history is. The archive writes each to disk before its outcome, and the machine reads it back through
its `Ledger` when a peer asks. A file goes when signed pages cover all that it holds. That took a map, a label and the squaring-up at each start out of the protocol.

**What it costs.** The disk still grows in an outage, by about 350 bytes an epoch, until the pages are signed. Memory and the saved state do not.
A crash between a proof and its outcome leaves a gap, which is fetched like any other.

With `Missed` gone from `Publication`, the archive needed no such type. It has a method for each of the other two.
