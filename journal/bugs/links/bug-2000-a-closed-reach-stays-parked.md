# Bug 2000: a reach that closed while it was parked never woke

**Found by** a reading of the code, in an independent test of parked reaches.

**How it would show.** A witness answers no station of a closed reach, so a cut-off station's record is lost.

**Cause.** `report_the_load` dropped the seat of a reach that had its last page, even a parked one, and only the seat wakes a reach. Also, a node at rest ignores a waking, so one that came to rest while parked withheld its answers for good.

**Fix.** The seat goes only while the reach is served, and a node forgets its parking when it comes to rest.

**Test.** The closings with `Served::InTurns` in `crates/adversary/tests/parking/last_records.rs`. The simulator has no seats, so the change to `report_the_load` has no test.
