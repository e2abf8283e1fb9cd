# Bug 701: a server said 404 of a reach that it could not open

**Found by** an independent test of the core.

**How it showed.** A witness and a relay started while one reach's directory was read-only. Both gave 404 for a reading that they had served.

**Cause.** A reach without an open archive counted as none of the server's.

**Fix.** One layer in front of all routes turns that 404 into 503.

**Tests.** `a_relay_that_cannot_open_a_reach_sends_the_cache_on_for_all_that_covers_it`.

**Cost.** None.
