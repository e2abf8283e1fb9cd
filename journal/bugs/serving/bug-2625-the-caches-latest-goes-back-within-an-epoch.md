# Bug 2625: the cache's `latest` goes back when a relay wakes within an epoch

**Found by** an independent test of the cache beside paused relays.

**How it shows.** nginx has shunned the first relay, and tries it again with one request, while it is paused across a tick. A second client gets the new epoch's reading from the other relay. The first relay wakes, and that client's next requests get the epoch before, for up to 2 s.
That was so in 8 trials of 10, and once in nine minutes of random pauses. serving.md says that a relay refuses `latest` while it lacks an epoch that the cache may already have given.

**Cause.** `latest` in `outcomes.rs` assumes that the cache keeps each reading that it has given until that epoch's last second, and so does not demand the running epoch. But a request that outwaits `proxy_cache_lock_timeout` is answered without being stored. The woken relay's answer is stored.

**Fix.** None yet. To try: a relay that has just been paused refuses the first try until it holds the running epoch, or has heard the witnesses again.

**Test.** `test_known_issue_latest_does_not_go_back_within_an_epoch`, expected to fail.
