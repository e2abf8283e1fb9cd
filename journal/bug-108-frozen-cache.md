# Bug 108: one stranger froze the alert feed in the shipped cache

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** Four connections kept asking nginx for `//alerts.atom`. Both relays had "Major flood", and everybody else got the calm feed for as long as that went on.

**Cause.** The cache's key was the normalised path, and the relay was sent the path as it was spelt. So the stranger's request was the one that refreshed the entry, and the relay refused it.
While a refresh is under way, nginx gives the others the old answer, however old. Any header that a relay refuses did the same.

**Fix.** Requests with one key now look the same to a relay. The key is just what is passed on, and no client's header is, but for streams and the page's files.
A query string is dropped wherever a relay would ignore it outside `/v1`, and from `latest`. Before, one got a client past the cache to a day's history.

**Tests.** `interop/test_cache_keys.py`.

**Cost.** A relay no longer sees clients' headers, such as `User-Agent`. Operators must take the new `basin.conf`.
