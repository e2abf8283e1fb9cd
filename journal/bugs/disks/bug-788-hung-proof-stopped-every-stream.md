# Bug 788: a hung read of one proof stopped every stream of a witness

**Found by** an independent test of the fixes.

**How it showed.** r02 missed an epoch, and its disk then hung. A relay resumed from just before that epoch, and r01's streams fell silent.

**Cause.** Bug 780 moved only long replays to the pool. The proof of a missed epoch is always read from the disk.

**Fix.** A follower's batch with a missed epoch goes to the pool too, in a queue of its own.

**Tests.** `streams_go_on_while_the_proof_of_another_reachs_last_epoch_hangs`.

**Cost.** A change of threads for each follower and missed epoch.
