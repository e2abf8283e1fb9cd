# Bug 750: an upgraded dam lost a reading at each change of roster, beside old stations

**Found by** an independent test of the fixes to the protocol.

**How it showed.** A dam that followed only stations of data format 8 dropped 3 of 10 readings across three orders, and showed `missed` each time.

**Cause.** Since bug 530 such a dam waits for the voucher of any roster that the witnesses name. Old witnesses name a roster two epochs before its voucher can exist.

**Fix.** Old servers give no roster's text, so the voucher that the dam waited for could not have named a datum. While no source has ever given a text, a fresh voucher without one ends the wait. Bringing back the shortcut of a near level would still have dropped readings in a flood.
The first version did that for a dam's first level too, and a review showed that an old voucher then hid a new datum. A liar can still hide one with the newest voucher, from a dam that has never been shown a text. An honest old server answers in the same way.

**Tests.** `test_no_reading_waits_for_a_voucher_that_would_name_no_datum`, `an_old_voucher_without_its_roster_makes_no_first_level_good`.
