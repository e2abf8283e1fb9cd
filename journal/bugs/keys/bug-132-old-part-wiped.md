# Bug 132: a witness wiped an old part because it alone held newer ones

**Found by** a tester of the core, on real processes.

**How it showed.** Two of five stations reached only one witness while another was swapped, and then lost their disks. That witness had their parts for both new sets, and had wiped those for the old set.
No set had enough. A third station died, and the reach never signed again. Nobody lied, and no witness was down.

**Cause.** A witness kept a share's parts for the newest two sets of which it held any. That says nothing of what the others hold.

**Fix** (K5, `log/admission.rs`). That rule is gone. A part is wiped only on signed proof that it is not needed, which is the erasure of its sharing. The same rule mends [131](bug-131-wrapped-parts-wiped.md) and [133](bug-133-parts-wiped-without-a-record.md).
A witness takes no part for a set from before the sharing's roster, which no honest station makes. So a liar has one place for each unerased sharing, each set since, and each keeper, and only the authority makes sets.

A witness asks the others for every part that it lacks, but last for those of which it holds two newer ones ([bug 116](bug-116-parts-left-behind.md)).

**Not taken.** Wiping once the station has confirmed a sharing of later witnesses. That proves nothing of its older share, which the key may still rest on.

**Cost.** Until an erasure, each swap adds two parts of each share at a witness. A witness that leaves takes its parts of older sets with it too. So over two swaps with no erasure between,
two leavers and a lying witness hold three parts of one set, as they always did for a station that was away. Those open only to the station's identity. Such a second swap needs `--without`,
unless each station has confirmed a newer sharing. `retire` before it closes the gap, and the operator is now told to destroy a leaver's parts with its identity.

**Other things that are dropped**, by reading. A share goes only on an erasure that the station has checked. The parts of a founder's key go on its own confirmation, an erasure, or a settled end of the plan.
Dealings and confirmations go by a settled record, or when the node has lost that record, and then its peers give them again. After a fork (C5), what was posted for the losing branch is still dropped.

**Tests.** In `adversary/tests/kept_parts.rs`, `k5_k6_a_part_outlasts_newer_ones_…` and `b2_k5_a_liar_can_leave_no_part_…`. Both fail without the fix.
