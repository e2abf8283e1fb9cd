# Bug 2631: a hung relay behind the cache delays a dam's start

**Found by** an independent test of dams beside the shipped cache.

**How it showed.** The dam's only source is the cache, whose first relay hangs and is not shunned yet. The dam has quality 1 after 10.1 to 10.6 s, which is up to 5 s later than dams.md promises. With the two relays as its sources, it takes about 2 s.

**Cause.** The dam gave its first request up after 2 s, and asked the time. The cache shuns a relay only after 3 s, so it gave that question to the hung relay, and waited 8 s for it.

**Fix.** The dam no longer gives up its first request to a source, and asks the time through that source once the request has ended. The cache has shunned the relay by then. The other sources still wait 2 s at most. In four starts, the dam had quality 1 after 3.1 to 3.4 s.

**Test.** `test_a_hung_relay_is_not_asked_the_time_by_a_dam_that_starts`.
