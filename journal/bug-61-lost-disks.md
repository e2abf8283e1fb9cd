# Bug 61: the disks of 15 stations and two witnesses (open)

**Found by** the reviews of the last release.

**How it shows.** If they are emptied together, 15 shares are left, and two parts of each of the others. The key is lost.

**Why no whole fix is possible.** Whatever the nodes can rebuild from the disks that are left and from their identities, a thief who holds the same can rebuild too. So every scheme has losses that it cannot outlive,
and each that it is made to outlive is a theft that then succeeds.

**What was considered.** Two parts of four could be enough. The key would then outlive this loss, and be lost with 15 stations and three witnesses. But two witnesses that keep the parts which they should erase, and
the identities of 16 former holders, would give the key, and `docs/guarantees.md` promises that they do not. A lost key can be replaced by commissioning anew; a stolen one signs false readings unnoticed. So three stay.
Stations could also keep the keys that open their old dealings outside `data/`. That is [bug 31](bug-31-spent-keys.md) again.

**Tests.** In `adversary/tests/repairs.rs`: `k5_the_key_outlives_the_disks_of_fifteen_stations_and_two_witnesses` is expected to fail. With fourteen it passes.

## One disk, beside a lying witness (partly fixed)

**How it showed.** A reviewer of the authority's commands found it. Fourteen stations and a witness lie. An honest station confirms a new sharing, and loses its disk.
The old sharing is erased, the lying witness keeps its part back, and 15 honest shares are left. Every link was timely, so the share was owed within two epochs.

**Cause.** A station confirmed once three witnesses had its parts. The liar can be one of the first three, and it takes three to get the share back.

**Fix** (K5, `keys/holder.rs`). It confirms once every witness has its part, or a quorum has for a period.
Tests: `k5_a_station_confirms_only_when_a_far_witness_…` in `attacks/erasure.rs`, and `k5_a_station_confirms_once_every_witness_…`. Safeguard `k5-every-witness-has-time`.

**Cost.** Beside a dead or silent witness, confirmations come a period later, and so do erasures and the end of a `swap`.
The wait showed that a witness reported a roster's first outcome only when something else woke it, such as those confirmations. It now does so at once.

**Left.** The same, if the station cannot reach one honest witness from before that period until it loses its disk. To wait for good would let one dead witness stop every erasure and every `retire`.
Two parts would do only at the price given above. `k5_the_key_outlives_a_disk_that_is_lost_while_its_station_is_cut_off_from_one_witness` is expected to fail.
