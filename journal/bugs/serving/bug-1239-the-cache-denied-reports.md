# Bug 1239: the cache denied reports that its second relay had

**Found by** an independent test of the clients and connectors.

**How it showed.** The first relay was emptied, and was still copying over a slow link. Through the cache, `epochs/EPOCH/reports` was 404, and `basin reports` said that no relay has reports of that time. Without `peers`, that lasts for reports which the witnesses have deleted, and the relay is healthy.

**Cause.** Neither route in `crates/server/src/reports.rs` tells the cache of a gap, as the histories have since bug 882.

**Fix.** Both routes do so, when an epoch that is over has too few reports for a bracket.

**Tests.** `test_the_cache_gives_the_reports_that_only_its_second_relay_has`, in `interop/test_reports_through_the_cache.py`.

**Cost.** Four more requests, if both relays lack the reports, as of an outage.
