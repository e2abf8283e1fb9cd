# Bug 187: `status` at a site called a healthy witness dead, until the date of its move

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** From `order send` until the order's date, ten minutes by default, it said `w1 does not answer`. With one witness it said that no server does.

**Cause.** Where there is only a charter, the addresses came from the newest roster, though that was not yet in force.

**Fix** (`basin/src/source.rs`). Each member is asked at the address that is in force. `watch` tries the coming one too, since it may run past the date.

**Test.** `a_site_asks_a_witness_at_its_old_address_until_the_date_of_its_move`. The tester's case passes.

**Cost.** A site whose clock is behind asks at the old address for as much longer.
