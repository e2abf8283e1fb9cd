# Bug 530: a small change of datum passed at a dam or a relay

**Found by** the fix of the large changes, which left it open ([scales](../../gauges/scales.md)).

**How it showed.** A level on a new datum was good at a dam, and held against the old flood stages at a relay, if it lay within 100 mm of the last level and came before its roster.

**Cause.** Without reports, nearness to the last level was taken as proof of the scale. Witnesses named their newest roster, whose voucher is signed only at its date, so asking them instead would have blanked such a dam for two epochs at every swap.

**Fix.** That shortcut is gone. A reading needs 15 reports on the known scale, or the word of witnesses who were asked after it came. A witness now names a roster only from Δ before its date, or once it has voted under it. Servers already went by the witnesses' clocks for that date, so `roster` is as sure as it was.

**Tests.** `a_small_change_of_datum_that_no_source_names_is_held_back`, `a_reading_that_comes_before_its_calibration_…`, `p1_witnesses_name_a_roster_from_its_date_on_…`.

**Cost.** A dam that gets no reports, because it follows stations alone, asks the witnesses in every epoch. Each level then waits for that round trip, and at a swap for the voucher. Each station among its sources pays for one round an epoch.
