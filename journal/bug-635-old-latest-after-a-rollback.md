# Bug 635: witnesses that were rolled back together gave an old `latest`

**Found by** an independent check of a record of requests.

**How it showed.** Three were put back just after a reading, beside a hoarding one. Two gave the epoch before for 0.55 s.

**Cause.** They were a quorum for each other, and the epoch of the lost reading was not yet due.

**Fix.** A station or witness has caught up only once it has the outcome of the epoch in which it started, or a later reading.

**Tests.** `a_node_gives_no_latest_until_it_knows_the_outcome_of_the_epoch_in_which_it_started`.

**Cost.** `latest` and `/healthz` come up to a period later after a start, if that epoch is slow or missed.
