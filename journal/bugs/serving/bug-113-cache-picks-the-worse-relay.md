# Bug 113: one reach that was behind at both relays sent clients to the worse relay

**Found by** a reader of the code, and then reproduced.

**How it showed.** The first relay was behind on every reach, and the second on one. The shipped nginx then served every reach from the first.

**Cause.** A relay sent the cache on if any of its reaches was behind, whichever was asked for. When both did, the cache took the first.

**Fix.** Only the reach that the path names counts. For the overview and the feed, the cache next tries for a relay that is behind on half of the reaches at most, and only then takes any.

**Test.** `a_reach_that_is_behind_at_both_relays_sends_nobody_to_one_that_is_behind_on_all` in `crates/relay/tests/relay/nginx.rs`.

**Cost.** Up to two more requests for a page while both relays are behind. If each is behind on other reaches, the one feed lacks the news of some.

**Found later,** by a tester of this fix. The feed could come from the second relay, and an alert that it named from the first, which said 404 if only the second had it.
The cache now asks the other relay for an alert after a 404. Test: `an_alert_is_served_whichever_relay_has_it`. Cost: an alert that the first lacks is 502, and not 404, while the second is down.
