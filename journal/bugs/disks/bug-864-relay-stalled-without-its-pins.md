# Bug 864: a relay whose `pins/` had vanished stalled at the next roster

**Found by** an independent test of the operator's tools.

**How it showed.** Its disk came back empty under it. After the next swap it fell behind until it was restarted.

**Cause.** Bug 704 reopens a reach in place of ending the process, but made only the archive's directory again.

**Fix.** Reopening also saves the rosters, voucher and key again, if the key's file is gone.

**Tests.** `a_relay_whose_pins_vanish_pins_its_key_again_and_takes_the_next_roster`, which failed without the fix.
