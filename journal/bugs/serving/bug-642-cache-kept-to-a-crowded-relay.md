# Bug 642: the cache passed on a crowded relay's 503

**Found by** an independent test of the relay and its clients, as a lead.

**How it showed.** The feed, the pages and streams were refused while the other relay was idle.

**Cause.** nginx went on only after a 403 or a failure.

**Fix.** After a 503 it tries the other relay first, unless that is behind: an old feed would be worse than a refusal. `proxy_next_upstream http_503` was rejected: it shuns a relay for each `unknown`, and applies the refusal's `no-store` to the next answer.

**Tests.** `a_crowded_relays_refusal_sends_the_cache_to_the_other`.

**Cost.** An epoch that is `unknown` is asked for at both relays.
