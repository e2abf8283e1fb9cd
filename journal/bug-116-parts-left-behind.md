# Bug 116: a witness's swap threw away the parts of stations that were down

**Found by** a tester of the core, on real processes.

**How it showed.** Two of five stations waited for new disks while two witnesses were swapped, and switched off when `swap` said so. Their shares then existed nowhere.
A third station died, the two came back, and the reach never signed again. Nobody lied, and nothing was retired. After one swap, a share needed all three of its other parts.

**Cause.** Only a station can split its share for new witnesses. The parts of one that is away stay with the old ones, and new sharings are dealt to the key that it has lost. A removal did not look at that.

**Fix** (R4, `Register::loses_parts`). An added witness brings a new sharing. No removal is signed until each station has confirmed the newest such sharing, is barred, or is named in `--without`.
That is the rule of `retire`, and it rests on the same signatures, so the offline signer checks it too. It sits beside the check of [bug 114](bug-114-history-left-behind.md).
Unlike `retire`, it lets the operator name every station, for a dead witness must be replaceable while most are out. No part moves, so nobody gathers more of them, and erasures are as they were.

**What was considered.** A leaver could hand its parts to its successor. A dead or lying one hands over nothing, so this rule would be needed as well.

**Cost.** The removal waits for a sharing and its confirmations, and a period more beside a dead witness. One station that is down or lies holds it up until the operator names that station.
Meanwhile four of the five witnesses must be up. The test rigs name the stations that they have themselves stopped or made liars.

**Tests.** `k5_no_witness_is_removed_with_the_parts_of_…` in `basin/tests/cli/witnesses.rs`, and `k5_a_witness_leaves_only_once_…` in `register.rs`.

## Witnesses that are emptied in turn (open)

An emptied witness gets a part again only from its station. So two that are emptied while a station is without its disk leave two parts, however long there is between them. No command is involved that could refuse.
It is [bug 61](bug-61-lost-disks.md) spread over time. So too, a station that loses its disk between its confirmation and the removal has four parts of five left, and needs all four.

Neither way to mend it was built.

- The other witnesses could keep every part wrapped for its keeper, as they do for one that is cut off. Then one lying witness holds all four, and needs only the identities, stolen at any later time. That trades a lost key for a stolen one.
- Each witness could split each of its parts again among the other three, so that all three give it back. That gives a thief nothing, and would serve a successor too. It takes a new kind of post,
  and four times the parts to save and wipe, and one liar among the three defeats it. It is the fix to try next.

**Test.** In `adversary/tests/repairs.rs`, `k5_a_share_outlives_two_witnesses_that_are_emptied_in_turn_…` is expected to fail. With one witness it passes.
