# Bug 2625: the cache's `latest` goes back when a relay wakes within an epoch

**Found by** an independent test of the cache beside paused relays.

**How it showed.** nginx has shunned the first relay, and tries it again with one request, while it is paused across a tick. A second client gets the new epoch's reading from the other relay. The first relay wakes, and that client's next requests get the epoch before, for up to 2 s.
That was so in 8 trials of 10, and once in nine minutes of random pauses. serving.md says that a relay refuses `latest` while it lacks an epoch that the cache may already have given.

**Cause.** `latest` in `outcomes.rs` assumes that the cache keeps each reading that it has given until that epoch's last second, and so does not demand the running epoch. But a request that outwaits `proxy_cache_lock_timeout` is answered without being stored. The woken relay's answer is stored.

**Fix.** A relay looks at its clock ten times a second. For a second after a look that is over 250 ms late, it refuses the cache's first try for `latest` unless it holds the running epoch. The later tries choose the relay that holds more, as before.

**Not chosen.** Always to demand the running epoch would cost three requests after every tick, and a wait of 3 s whenever the second relay hangs. A longer lock in nginx would keep the crowd waiting for a hung relay, and covers only new entries.

**Left.** The relay cannot notice a shorter pause, or an answer that is held up after it was made. Either matters only if the cache has the next reading from the other relay in that very time.

**Test.** `test_latest_does_not_go_back_within_an_epoch`, and `a_pause_shows_from_its_end_until_the_news_has_been_read`.
