# Bug 116: a witness's swap threw away the parts of stations that were down

**Found by** a tester of the core, on real processes.

**How it showed.** Two of five stations waited for new disks while two witnesses were swapped, and switched off when `swap` said so. Their shares then existed nowhere.
A third station died, the two came back, and the reach never signed again. Nobody lied, and nothing was retired. After one swap, a share needed all three of its other parts.

**Cause.** Only a station can split its share for new witnesses. The parts of one that is away stay with the old ones, and new sharings are dealt to the key that it has lost. A removal did not look at that.

**Fix** (R4, `Register::loses_parts`). A station's keepers are the witnesses of the newest unerased sharing that it has confirmed, or else of the oldest that it holds. No removal is signed that leaves fewer of them than it takes parts,
unless the station has confirmed a sharing of the present witnesses, is barred, or is named in `--without`. That rests on the same signatures as `retire`, so the offline signer checks it too, beside the check of [bug 114](bug-114-history-left-behind.md).
The operator may name every station, for a dead witness must be replaceable while most are out. No part moves, so nobody gathers more of them, and erasures are as they were.

**What was tried.** At first every removal waited for every station. That kept a part to spare, but one dead station or liar then failed an ordinary swap, which is promised to succeed. Now a first swap goes through, and names the stations with no part to spare.
A leaver could hand its parts to its successor. That was not built: a dead or lying one hands over nothing, so this rule would be needed as well.

**Cost.** A second swap while a station stays away or lies, and the swap of an only witness, wait until the operator names that station. Meanwhile four of the five witnesses must be up.
`swap` waits up to a period and 2 s before it warns. The test rigs name their own liars and stopped stations in a second swap.

**Tests.** `k5_no_witness_is_removed_with_a_part_…` in `basin/tests/cli/witnesses.rs`, and `k5_a_witness_leaves_only_if_…` in `register.rs`.

## What is left (open)

After one swap, a station that was away needs every part that is left. So it gets no share while another witness is down or lies.

An emptied witness gets a part again only from its station. So two that are emptied while a station is without its disk leave two parts, however long there is between them. No command is involved that could refuse.
It is [bug 61](bug-61-lost-disks.md) spread over time. Nor does a removal know that a witness which stays has been emptied.

Neither way to mend these was built.

- The other witnesses could keep every part wrapped for its keeper, as they do for one that is cut off. Then one lying witness holds all four, and needs only the identities, stolen at any later time. That trades a lost key for a stolen one.
- Each witness could split each of its parts again among the other three, so that all three give it back. That gives a thief nothing, and would serve a successor too. It takes a new kind of post,
  and four times the parts to save and wipe, and one liar among the three defeats it. It is the fix to try next.

**Tests.** In `adversary/tests/repairs.rs`, `k5_a_share_outlives_two_witnesses_that_are_emptied_in_turn_…` is expected to fail, and passes with one witness.
`k5_a_station_that_was_away_for_a_witnesss_swap_…` is expected to fail too.
