# Bug 116: a witness's swap threw away the parts of stations that were down

**Found by** a tester of the core, on real processes.

**How it showed.** Two of five stations waited for new disks while two witnesses were swapped, and switched off when `swap` said so. Their shares then existed nowhere.
A third station died, the two came back, and the reach never signed again. Nobody lied, and nothing was retired. After one swap, a share needed all three of its other parts.

**Cause.** Only a station can split its share for new witnesses. The parts of one that is away stay with the old ones, and new sharings are dealt to the key that it has lost. A removal did not look at that.

**Fix** (R4, `Register::loses_parts`). A station's keepers are the witnesses of the newest unerased sharing that it has confirmed, or else of the oldest that it holds. No removal is signed that leaves fewer of them than it takes parts,
unless the station has confirmed a sharing of the present witnesses, is barred, or is named in `--without`. That rests on the same signatures as `retire`, so the offline signer checks it too, beside the check of [bug 114](../recovery/bug-114-history-left-behind.md).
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

## Four faults in that fix (fixed)

**Found by** a tester of the fixes, the first three on real processes.

**A disk that is lost between a swap's two rosters.** The only parts were those of the five witnesses, and it took four. The newcomer has a seat of its own there, so nobody took over the leaver's.
One witness that was down then kept the share away, and one emptied disk lost it. [Bug 150](bug-150-one-part-too-many.md) has the same cause, and its fix mends this: it takes three of the five. Two witnesses still learn nothing.
To give the newcomer the leaver's seat as well would have let it and one other hold three parts.
The test is `k5_a_share_that_was_split_among_five_outlives_the_four_that_stay_being_emptied_in_turn`.

**A successor that alone held newer parts.** A witness sought no part of which it held two newer ones, so that an absent station's would not wait behind those. That was the mistake of [bug 132](bug-132-old-part-wiped.md) again.
A station that reached only the leaver and the newcomer gave the newcomer two parts that nobody who stayed had, and its old share was left with three.
Newer parts now only set the order (`Batch::can_wait`). Each question has room for both kinds, and the repair that has waited longest is always tried, so neither kind can hold the other back.
It costs a question of 40 batches and not 32, and the saves of the parts that were skipped. The test is `k5_a_successor_that_alone_holds_newer_parts_…`.

**After an upgrade.** A witness that held a part of format 4 declined the new one, which its station offers at every start. So nothing could be repaired until the next sharing.
It now takes the new one too, or gets it from three that have. It keeps the old one until the erasure, so no crash leaves it with neither. That costs one more file for each part, and a liar can fill two in each of its own places.
The test is `k5_after_an_upgrade_a_witness_takes_a_new_part_…`.

**Two weak tests.** The lying witness spoiled only the seal of a part, so a station that checked nothing still got the right share. It now spoils the value, and the safeguard `k5-parts-are-checked` shows that.
`k5_a_station_that_was_away_for_a_witnesss_swap_…` now also demands every reading before its deadline, from two epochs after the return until it has the new share and beyond.
And `k5_a_leaver_hands_its_part_on_…` had its liar in the last seat, whose part a station does not need. It now tries the first seat too, and that part comes first.

## What is left (open)

A witness loses its part, by an emptied disk or by dying before its swap, and a second keeps its help back or loses its own before the repair. Two honest parts are left.

Whatever gives the share back then does so from two witnesses' disks, and from identities. So a thief could do it with what one liar has kept, one leaver's disk, and identities that are stolen long after the erasure.
That is the trade of [bug 61](../recovery/bug-61-lost-disks.md), a lost key for a stolen one, and it is refused for the same reason. A liar cannot be made to help, and a witness that is only down helps when it is back.

A station that has not run with its share since an upgrade from format 3 or 4 has only old parts. Those are sealed to it one by one, so no witness can make another's, and any two that are lost leave too few.

No command sees whether a repair has ended. So the rule on removals stays as strict as it was.

**Tests.** `k5_a_share_outlives_an_emptied_witness_beside_a_lying_one` is expected to fail. So are `k5_a_share_with_only_old_parts_outlives_two_…` and `…_that_removal_beside_a_dead_witness`.
Each of those two has a twin with one fault less, which passes, so the old parts that they use are sound.
