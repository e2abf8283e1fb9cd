# Bug 335: the cache stored nothing while it passed over a relay

**Found by** an independent test of the relay and its clients.

**How it showed.** All of 1,132 requests went on to the relays, against 15 of 1,303 otherwise.

**Cause.** nginx applies the `Cache-Control: no-store` of a refusal to the next relay's answer too.

**Fix.** A 403 has no such header, and nor has the 404 that the shipped cache gets for an alert. The cache adds it to a final 404.

**Tests.** `the_cache_keeps_what_the_second_relay_gives_after_the_first_has_refused`.

**Cost.** None.
