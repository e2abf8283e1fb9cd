# Bug 814: emptied witnesses published readings out of order

**Found by** an independent test of the core.

**How it showed.** Nobody lied. The witnesses locked a level, and came back with empty data directories. They signed the next epochs first, and that one afterwards.

**Cause.** C6 knew of an open epoch by the saved prevote or proposal, which are only in the data directory. It did not look at the locks, which the spare copy and the peers give back.

**Fix.** A lock on a level counts too.

**Tests.** `c6_emptied_witnesses_wait_for_the_epoch_of_a_lock_that_they_get_back`.

**Cost.** Such witnesses give up as many readings for an open epoch as restarted ones do, which is five at most.
