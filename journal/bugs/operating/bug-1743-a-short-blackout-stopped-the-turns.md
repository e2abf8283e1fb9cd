# Bug 1743: a short blackout stopped the turns

**Found by** an independent test of Basin's limits.

**How it showed.** With 8 places for 15 reaches, a blackout of five epochs left eight healthy reaches without a reading for up to 78 epochs.

**Cause.** Three late epochs made a reach stuck, stuck reaches shared a twentieth of the places, and only a turn could clear them.

**Fix.** A reach is stuck only by an old unsigned permit, and has every turn that fits.

**Tests.** `l3_a_reach_is_stuck_by_an_unsigned_permit_and_not_by_a_blackout`, and `l3_stuck_reaches_and_floods_without_a_place_get_every_turn_that_fits`.
