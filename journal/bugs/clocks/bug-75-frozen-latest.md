# Bug 75: a relay's clock that was ahead froze `latest` in the cache

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** A relay's clock was an hour ahead for a few seconds. The shipped nginx then gave a calm river's reading for that hour, in a flood.

**Cause.** The relay told nginx the second until which to keep `latest`, by its own clock.

**Fix.** It names a second only until one after the next reading was due, which a signed reading dates. After that the answer keeps for a second, by the cache's clock.

**Test.** `test_a_relays_clock_that_was_ahead_does_not_freeze_latest_in_the_cache` in `interop/test_cached_answers.py`.

**Cost.** A reading that is over a second late can reach the cache's clients a second later than before.
