# Bug 336: the cache preferred a relay that had not caught up

**Found by** an independent test of the relay and its clients.

**How it showed.** With all witnesses down and relay1 restarted, the cache gave 503 for `latest`, though relay2 gave 200.

**Cause.** Of two relays with equally new readings, the first always won.

**Fix.** A tie goes to the relay that has caught up on more reaches.

**Tests.** `a_relay_that_has_not_caught_up_gives_way_to_one_with_the_same_readings_that_has`.

**Cost.** None.
