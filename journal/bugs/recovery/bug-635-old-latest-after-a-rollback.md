# Bug 635: witnesses that were rolled back together gave an old `latest`

**Found by** an independent check of a record of requests.

**How it showed.** Three were put back just after a reading, beside a hoarding one. Two gave the epoch before for 0.55 s.

**Cause.** They were a quorum for each other, and the epoch of the lost reading was not yet due.

**Fix.** A station or witness has caught up only once it has the outcome of the epoch in which it started, or a later reading, or once that outcome is overdue.
The first try had no such limit. An independent test found a witness that never caught up, since its first epoch stayed `unknown` while the stations were down.

**Tests.** `a_node_gives_no_latest_until_it_knows_the_outcome_of_the_epoch_in_which_it_started`, `a_node_waits_for_the_epoch_of_its_start_only_until_that_is_due`.

**Cost.** `latest` and `/healthz` come up to a period later after a start, if that epoch is slow or missed.
