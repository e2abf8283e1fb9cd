# Bug 20: the residents' page hides a flood

**Found by** the reviews of the last release.

**How it showed.** It said "Below flood stages" from a saved copy with old stages. It stayed empty after one lost request for the chart, or one stalled request for TweetNaCl. The overview gave an all clear for a reach whose key the relay lacked.

**Cause.** The service worker answered the request that should have renewed its copy. The chart was set up before the polling. The import had no timeout. The summary counted only reaches with a key.

**Fix.** Each of those four is mended where it lay, in `web/static`.

**Tests.** `interop/test_page_faults.py`, in Chromium.

**Cost.** None.

**Left.** Firefox and Safari were not tried.
