# Bug 613: a leaver ignored `backfill_bytes_per_s`

**Found by** an independent test of disks.

**How it showed.** A station that had left copied old history as fast as the witnesses gave it.

**Cause.** It copies as a relay does, and a relay has no rate.

**Fix.** It books each window of old history against the rate, and waits its turn.

**Tests.** `a_leaver_copies_old_history_no_faster_than_it_is_told`.
