# Bug 134: one long address made the cache shun both relays

**Found by** a tester of the promises, on real processes.

**How it showed.** A stranger asked once a second for an address of 3,494 bytes. A resident got 502 for 328 of 360 requests, though both relays were healthy. And an address with a fragment got past the cache.

**Cause.** nginx keeps the cache's key in the buffer that is meant for the relay's header. When they did not fit it blamed the relay, then the other, and shunned both for 10 s. The key included any fragment, which a relay ignores.

**Fix.** The shipped configuration answers 400 to an address of 1,024 bytes or more, or with a fragment. No client needs either.

**Tests.** `test_no_length_of_address_makes_the_cache_shun_the_relays` and `test_a_fragment_gets_nobody_past_the_cache` in `interop/test_cache_keys.py`.

**Cost.** A site must copy the configuration again.
