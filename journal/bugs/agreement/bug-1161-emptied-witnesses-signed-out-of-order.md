# Bug 1161: emptied witnesses signed out of order

**Found by** an independent test of epochs and disks.

**How it showed.** The stations lost power with a permit unsigned, and the witnesses marked the next epoch `missed`. Four witnesses then came back with empty data directories. They closed the permit's epoch as undecided and signed later ones. The fifth came back, and had the old epoch signed.

**Cause.** A witness erased its lock once it held the permit. Only locks have a copy beside the identity, and the copy of an erased lock goes at the next lock.

**Fix.** A lock stays until its epoch has an outcome or a page. Copying permits too would have put a further sync into each epoch.

**Tests.** `c6_witnesses_that_keep_only_their_locks_sign_nothing_ahead_of_an_unsigned_permit`. It first passed without the fix, because the simulator's crash brought the erased lock back.

**Cost.** One more saved value while a permit is unsigned.
