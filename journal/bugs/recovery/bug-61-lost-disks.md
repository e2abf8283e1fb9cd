# Bug 61: the disks of 15 stations and two witnesses (open)

**Found by** the reviews of the last release.

**How it shows.** If they are emptied together, 15 shares are left, and two parts of each of the others. The key is lost.

**Why no whole fix is possible.** Whatever the nodes can rebuild from the disks that are left and from their identities, a thief who holds the same can rebuild too. So every scheme has losses that it cannot outlive,
and each that it is made to outlive is a theft that then succeeds.

**What was considered.** Two parts of four could be enough. The key would then outlive this loss, and be lost with 15 stations and three witnesses. But two witnesses that keep the parts which they should erase, and
the identities of 16 former holders, would give the key, and `docs/guarantees.md` promises that they do not. A lost key can be replaced by commissioning anew; a stolen one signs false readings unnoticed. So three stay.
Stations could also keep the keys that open their old dealings outside `data/`. That is [bug 31](../keys/bug-31-spent-keys.md) again.

**Tests.** In `adversary/tests/repairs.rs`: `k5_the_key_outlives_the_disks_of_fifteen_stations_and_two_witnesses` is expected to fail. With fourteen it passes.

## One disk, beside a lying witness (fixed)

**How it showed.** A reviewer of the authority's commands found it. Fourteen stations and a witness lie. An honest station confirms a new sharing, and loses its disk.
The old sharing is erased, the lying witness keeps its part back, and 15 honest shares are left. Every link was timely, so the share was owed within two epochs.

**Cause.** A station confirmed once three witnesses had its parts. The liar can be one of the first three, and it takes three to get the share back.

**Fix** (K5, `keys/holder.rs`). It confirms once every witness has its part, or a quorum has for a period.
Tests: `k5_a_station_confirms_only_when_a_far_witness_…` in `attacks/erasure.rs`, and `k5_a_station_confirms_once_every_witness_…`. Safeguard `k5-every-witness-has-time`.

**Cost.** Beside a dead or silent witness, confirmations come a period later, and so do erasures and the end of a `swap`.
The wait showed that a witness reported a roster's first outcome only when something else woke it, such as those confirmations. It now does so at once.

**The same, with a cut link.** That left a station that cannot reach one honest witness from before that period until it loses its disk. It was thought to be forced: to wait for good would let one dead
witness stop every erasure, and two parts would do only at the price given above. But a part need not go straight to its keeper.

Now the station wraps that part under a key that only the keeper's identity gives, and confirms once a quorum holds it (`keys/parts.rs`). They pass it on when they can, and erase it with the other parts.
A founder's key goes the same way. Tests: `k5_the_key_outlives_a_disk_that_is_lost_while_its_station_is_cut_off_from_one_witness`, `k5_a_quorum_must_also_hold_…` and `k5_a_wrapped_part_opens_…`. Safeguard `k5-parts-are-passed-on`.

**Cost.** Version 6 of the wire. Beside a dead witness, each of the others saves and wipes twice as many parts, and a confirmation takes one more round trip.
A lying witness can keep a wrapped part, which opens to whoever later steals its keeper's identity. It still takes the secrets of three witnesses, and the station's identity.
