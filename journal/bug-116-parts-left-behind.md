# Bug 116: a witness's swap threw away the parts of stations that were down

**Found by** a tester of the core, on real processes.

**How it showed.** Two of five stations waited for new disks while two witnesses were swapped, and switched off when `swap` said so. Their shares then existed nowhere.
A third station died, the two came back, and the reach never signed again. Nobody lied, and nothing was retired. After one swap, a share needed all three of its other parts.

**Cause.** Only a station can split its share for new witnesses. The parts of one that is away stay with the old ones, and new sharings are dealt to the key that it has lost. A removal did not look at that.

**Fix** (R4, `Register::loses_parts`). A station's keepers are the witnesses of the newest unerased sharing that it has confirmed, or else of the oldest that it holds. No removal is signed that leaves fewer of them than it takes parts,
unless the station has confirmed a sharing of the present witnesses, is barred, or is named in `--without`. That rests on the same signatures as `retire`, so the offline signer checks it too, beside the check of [bug 114](bug-114-history-left-behind.md).
The operator may name every station, for a dead witness must be replaceable while most are out.

**What was tried.** At first every removal waited for every station. That kept a part to spare, but one dead station or liar then failed an ordinary swap, which is promised to succeed. Now a first swap goes through, and names the stations with no part to spare.
A leaver could hand its parts to its successor. That came later (below). A dead or lying one hands over nothing, so this rule is needed as well.

**Cost.** A second swap while a station stays away or lies, and the swap of an only witness, wait until the operator names that station. Meanwhile four of the five witnesses must be up.
`swap` waits up to a period and 2 s before it warns. The test rigs name their own liars and stopped stations in a second swap.

**Tests.** `k5_no_witness_is_removed_with_a_part_…` in `basin/tests/cli/witnesses.rs`, and `k5_a_witness_leaves_only_if_…` in `register.rs`.

## Witnesses that are emptied or swapped in turn (fixed)

**How it showed.** An emptied witness got a part again only from its station. So two that were emptied while a station was without its disk left two parts, however long there was between them.
No command was involved that could refuse. And after one swap, such a station got no share while another witness was down or lied.

**Fix** (K5, `threshold/src/parts.rs`, `keys/repair.rs`). A part is now a row of a symmetric polynomial in two variables, so any two parts share one point. A witness that lacks a part asks the others,
and three points are the part. A successor is given its leaver's in the same way, and the leaver is one of those who may help. Each part lists the hashes of all the points, so spoiled help is left out.

**Why nobody gathers more.** Two rows say nothing of the share, as two parts did. The helper picks the point, by the asker's seat, and the rosters give a witness one seat of a set for good.
So a liar that asks again and again learns its own part. A successor learns just what the leaver's disk held, and a leaver is given nothing. The help is made from the parts alone, and stops when they are erased.
What is new: a leaver's part outlives its disk, for as long as it would have with a witness that stayed. Three witnesses are still needed, but successors can be among them.

**Considered.** Sums that are blinded under the witnesses' identities: a liar that kept them would open them after the erasure, with identities stolen later.
Splitting each part again among the other three: four times the parts to save and wipe, at every sharing.

**Attacked.** A liar could make an emptied station drop the old set's parts, by giving it false ones of two newer sets. Since [bug 132](bug-132-old-part-wiped.md), newer sets drop nothing.
A lying leaver could take its successor's place at the station, so that has room for one part from each.

**Cost.** Version 7 of the wire and format 5 of `data/`, so a reach is upgraded all at once. Old parts still give a share back, even mixed with new ones, but cannot be repaired.
A part has 272 bytes and not 48 (2.5 kB among 16 witnesses). While a station has posted no part of some sharing, each witness asks the others once a period. A successor saves, and soon wipes, 30 more parts for each sharing.

**Tests.** `adversary/tests/attacks/parts.rs`, and the two in `adversary/tests/repairs.rs` that were expected to fail. One of those asked within two epochs for a share that the station had never held.
It now asks for the old one by then, and for the new one within a minute. Safeguards `k5-parts-are-repaired` to `k5-one-seat-for-a-witness`.

## What is left (open)

A witness loses its part, by an emptied disk or by dying before its swap, and a second keeps its help back or loses its own before the repair. Two honest parts are left.

Whatever gives the share back then does so from two witnesses' disks, and from identities. So a thief could do it with what one liar has kept, one leaver's disk, and identities that are stolen long after the erasure.
That is the trade of [bug 61](bug-61-lost-disks.md), a lost key for a stolen one, and it is refused for the same reason. A liar cannot be made to help, and a witness that is only down helps when it is back.

No command sees whether a repair has ended. So the rule on removals stays as strict as it was.

**Test.** `k5_a_share_outlives_an_emptied_witness_beside_a_lying_one` is expected to fail.
