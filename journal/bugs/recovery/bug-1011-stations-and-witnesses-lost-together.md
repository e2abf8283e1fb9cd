# Bug 1011: a reach that lost 15 stations and two witnesses lost its key

**Found by** an independent test of keys and membership, from reading the code.

**How it showed.** `basin recover` refused for want of 16 holders, and no rebuild was adopted for want of a quorum of witnesses. Yet three witnesses held the parts of every share.

**Cause.** Each way back demanded the quorum that the other restores.

**Fix.** With `--despite-lost-stations`, a recovery needs no holders, but only the result of the oldest sharing that can be rebuilt. The rebuild's list then lets the log resume without stations, as it does after any restart. The witnesses' rules for countersigning are unchanged.

It is not the default. Stations that are only cut off may hold the proof of a later erasure on another branch, and a recovery from the wrong branch drops the parts that the key needs.

**Tests.** `o12_a_reach_that_has_lost_two_witnesses_and_its_stations_is_recovered_and_then_rebuilt`, and `k9_a_reach_that_has_lost_its_stations_and_two_witnesses_is_recovered_and_then_rebuilt` on real processes.

**Cost.** One new option. With no holder left, the recovery's roster is dated by the last record.
