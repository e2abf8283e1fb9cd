# Bug 61: the disks of 15 stations and two witnesses (open)

**How it shows.** If they are emptied together, 15 shares are left, and two parts of each of the others. The key is lost.

**Why no whole fix is possible.** Whatever the nodes can rebuild from the disks that are left and from their identities, a thief who holds the same can rebuild too. So every scheme has losses that it cannot outlive,
and each that it is made to outlive is a theft that then succeeds.

**What was considered.** Two parts of four could be enough. The key would then outlive this loss, and be lost with 15 stations and three witnesses. But two witnesses that keep the parts which they should erase, and
the identities of 16 former holders, would give the key, and `docs/guarantees.md` promises that they do not. A lost key can be replaced by commissioning anew; a stolen one signs false readings unnoticed. So three stay.
Stations could also keep the keys that open their old dealings outside `data/`. That is [bug 31](bug-31-spent-keys.md) again.

**Tests.** In `adversary/tests/repairs.rs`: `k5_the_key_outlives_the_disks_of_fifteen_stations_and_two_witnesses` is expected to fail. With fourteen it passes.
