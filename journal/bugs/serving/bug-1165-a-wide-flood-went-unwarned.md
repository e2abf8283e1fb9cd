# Bug 1165: a wide flood went unwarned, and parked a dam's reach

**Found by** an independent test of the system at its limits.

**How it showed.** Witnesses had 8 places for 20 reaches, and all rivers rose. Half of the floods had no warning after 44 epochs, and the reach that fed a dam had 3 readings in 100.

**Cause.** All floods had one rank, so a hash chose among them. The others got the twentieth of the places that turns keep.

**Fix.** Floods at dams come first, and then floods that have not yet had three readings. Readings are counted, and not served epochs, so that a witness with more places does not run ahead of the others.

**Tests.** `l3_in_a_wide_flood_the_dam_is_always_served_and_each_new_flood_soon_has_a_turn` and `l3_a_flood_is_not_new_for_ever_nor_to_a_witness_that_has_just_started`.

**Cost.** Where floods outnumber the places, a new one takes an older one's place for its first turn. After that turn, parked floods still share a twentieth of the places.
