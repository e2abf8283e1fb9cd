# Bug 2282: a restarted witness passes `/healthz`, and says that it has not caught up

**Found by** an independent test of the fix for bug 2160.

**How it showed.** Two of three reaches were parked, and `w1` restarted. Within a second `/healthz` was 200. Yet `latest` of both reaches was 503, `this server has not caught up`, until each one's turn. That took 17 epochs here, and can take minutes.
The other witnesses gave the reading. Before the fix, `/healthz` was 503 for exactly that time. serving.md says that it is 503 at a server which has not caught up.

**Cause.** `lacks_only_parked_epochs` excuses the reach from `is_healthy`. `latest` goes by `Archive::is_current`, which has no such excuse.

**A fix to try.** Give both one rule. The other witnesses' greetings would have to show that the witness holds their newest reading.

**Test.** `test_known_issue_a_healthy_witness_gives_a_parked_reachs_latest`.
