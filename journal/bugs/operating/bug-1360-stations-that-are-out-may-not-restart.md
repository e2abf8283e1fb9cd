# Bug 1360: a release that had put 12 to 14 stations out could not be rolled back

**Found by** an independent test of the operator's tools.

**How it showed.** The stations were `no-gauge`, and the margin was 2. Each update said `waits: not now`, though the restart would have cost the margin nothing.

**Cause.** `may-restart` demanded the safe margin for every station that was heard.

**Fix.** For stations that are not `ok`, the others need only be enough to sign. A `no-gauge` station of a stopped reach may restart too. A plain yes for all such stations was rejected: a late or flagged one may be what keeps a reach with a negative margin signing.

**Tests.** `a_station_that_is_out_may_restart_while_the_others_are_enough_to_sign`.

**Cost.** A flagged or late station may restart at a margin of 0 to 2, where its report might have saved an epoch.
