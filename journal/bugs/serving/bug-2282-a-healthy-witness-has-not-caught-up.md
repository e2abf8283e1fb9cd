# Bug 2282: a restarted witness passes `/healthz`, and says that it has not caught up

**Found by** an independent test of the fix for bug 2160.

**How it showed.** Two of three reaches were parked, and `w1` restarted. Within a second `/healthz` was 200. Yet `latest` of both reaches was 503, `this server has not caught up`, until each one's turn. That took 17 epochs here, and can take minutes.
The other witnesses gave the reading. Before the fix, `/healthz` was 503 for exactly that time. serving.md says that it is 503 at a server which has not caught up.

**Cause.** `lacks_only_parked_epochs` excuses the reach from `is_healthy`. `latest` goes by `Archive::is_current`, which has no such excuse.

**Fix.** `/healthz` excuses a parked reach only where `latest` answers. A witness answers once it has heard a quorum, and holds an outcome for every epoch up to the newest page, permit or lock on a level that it then has. Every signed reading had a quorum's locks, so none can lie beyond.
The status that says so waits for the commit of the greetings' outcomes.

**Rejected.** To let the old excuse open `latest` too. A parked witness drops the signatures that reach it late, so all who are heard may lack a turn's last reading, and `latest` would go back after a lost disk.

**Undone.** A relay had the same bug, from the fix for bug 1745. It is shown no locks, and parked witnesses answer no challenge, so it has no such proof. It fails `/healthz` until the turn again, as in 0.3.0.

**Tests.** `test_a_healthy_witness_gives_a_parked_reachs_latest` and `a_parked_witness_names_no_newest_reading_while_it_lacks_one_that_was_voted_for`.
