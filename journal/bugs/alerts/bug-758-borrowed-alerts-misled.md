# Bug 758: a peer could end a warning in the public feed, or bring one back

**Found by** an independent test of the connectors.

**How it showed.** While both relays were behind, a lying third peer's all clear was listed, with a link to its own host. One control character spoilt the whole feed. An honest peer that was cut off had its renewal of a past flood listed.

**Cause.** The fix of bug 630 took a peer's entries as they came, as if every peer were one of the cache's relays, and none further behind.

**Fix.** Only a message's name and date are taken, and only if its reading is newer than the last that this relay has judged. The words are the relay's own, and the link leads to the cache. Undoing bug 630 would have hidden a flood again.

**Tests.** `a_peer_adds_only_links_to_the_caches_feed_and_only_for_newer_readings`.

**Cost.** A borrowed entry does not name its stage. A liar can still list links that lead nowhere.
