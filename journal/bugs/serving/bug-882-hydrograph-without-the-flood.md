# Bug 882: the cache gave a hydrograph and a download without the flood

**Found by** an independent test of the clients and connectors.

**How it showed.** The first relay was emptied, and was still copying. The cache took both answers from it, though the other relay had everything.

**Cause.** Only the API's histories told the cache of their gaps.

**Fix.** The page's two do so too, for epochs that are overdue.

**Tests.** `a_hydrograph_or_a_download_with_gaps_sends_the_cache_on`.

**Cost.** Four more requests, if both relays have a gap. If one has a gap and the other answers 503, the hydrograph is a 503, as the API's histories are. An independent test found that. It stays, since a chart without the flood is worse.
