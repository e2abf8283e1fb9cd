# Bug 76: a request with a body made the cache shun both relays

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** Three `GET`s of 1 MB every 11 s, from one stranger, gave every resident a 502.

**Cause.** A relay answers without reading a body. nginx counted its failed write against the relay, and then tried the backup.

**Fix.** The shipped configuration passes on no body, and refuses one of over 1 KB.

**Test.** `test_requests_with_bodies_do_not_make_the_cache_shun_its_relays` in `interop/test_cached_answers.py`.

**Cost.** A site must copy the configuration again.
