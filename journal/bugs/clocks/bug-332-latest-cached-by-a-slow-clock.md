# Bug 332: a slow wall clock let caches keep `latest` too long

**Found by** an independent check of a record of requests.

**How it showed.** A relay that was a minute slow gave `latest` a `max-age` of a whole period, just before the next tick.

**Cause.** The age was worked out from the wall clock.

**Fix.** It goes by the witnesses' time. The absolute expiry for nginx goes by the slower of the two clocks, since nginx may share either.

**Tests.** `p3_latest_is_kept_only_until_the_next_is_due_though_the_servers_clock_is_slow`.

**Cost.** None.
