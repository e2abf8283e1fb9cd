# Founders sign their key, and dealers their commitments

**The problem.** Stations took two things on the witnesses' word. In the simulator, two lying witnesses of four settled two results of one founding, and the founders pinned two keys.
In a unit test, a quorum of lying witnesses made up excerpts, and every station short of the threshold took a share of a sharing that can never sign.

Bytes below are those of the protocol's messages, for 30 stations, without packet headers.

## The founding

| Option | Result | Verdict |
|---|---|---|
| Every founder that no waiver names signs the key | Two fault tests failed. In each, a founder gives its word and then loses its disk or sleeps, and the founding must go on without it | Not alone |
| Any 23 of 30, or else every founder that no waiver names | Both tests pass unchanged. Two such sets share more than 14 founders | **Chosen** |
| Put the signatures in the record of the start | A node keeps only the newest record, so a late founder would never see them | No |
| Post them as a proof of their own | Witnesses keep it, and only a founder without the key fetches it | **Chosen** |

By their encoding, each founder sends 98 bytes to each witness, and fetches a proof of 1.5 to 2 KB, once. A founder now keeps the first result's dealings until it has its share.
A log that forks at the founding gives no key, or one, and never two. A reach of an earlier release has no proof, so a founder of such a reach that has lost its data must have its pinned key.

## Made-up shares

| Option | Bytes for one station in one sharing | Verdict |
|---|--:|---|
| Before | about 24,600 | |
| Every witness calls the result sound | 24,789, measured | **Chosen** for the usual case |
| If one does not, fetch the 16 dealings | 16 more dealings of 2.3 KB, measured as a count | No. It needs no new cryptography, but one dead witness would more than double each sharing |
| If one does not, fetch the 16 dealers' signed commitments | 37,016 beside a silent witness, measured. The commitments are 9,300 of those | **Chosen** |

The signature needed no new field. A dealer already proved that it knows its share, by a Schnorr signature, and that proof now covers its commitments.
A dealer derives its randomness from its share and the plan, so the seed had to change with the signed text. Otherwise a dealer that was upgraded during a plan could sign two texts with one nonce, and give its share away.

Checking only that the commitments add up is not enough. One lying dealer can choose its commitments to cancel the honest ones, so each piece is checked against its own dealer's.
If every witness lies, shares can still be made up for 15 stations, as before.
