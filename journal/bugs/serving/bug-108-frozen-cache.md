# Bug 108: one stranger froze the alert feed in the shipped cache

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** Four connections kept asking nginx for `//alerts.atom`. Both relays had "Major flood", and everybody else got the calm feed for as long as that went on.

**Cause.** While a refresh was under way, nginx gave everybody else the old answer, however old. The stranger's request had the feed's key, so it was the refresh, and the relay refused it.

**A first fix** made all requests with one key look the same to a relay. A tester of that froze the feed with `If-Match`, and by hanging up: nginx saves no answer that it could not pass on.

**Fix.** The cache never gives an answer that has expired. Its key is just what it passes on. A query string is dropped from `latest` and outside `/v1`, where one had got a client past the cache to a day's history.

**Tests.** `interop/test_cache_keys.py`.

**Cost.** The requests that come during a refresh all reach the relay: under 1% of a crowd of 800, but in bursts, and 2,100 to 4,000 in 16 s, for 5 to 9 before. If that is paused, they all wait the 3 s until the cache turns to the other. Operators must take the new `basin.conf`.
