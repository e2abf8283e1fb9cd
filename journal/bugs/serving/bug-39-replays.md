# Bug 39: resumed streams take the readings from the dams

**Found by** the reviews of the last release.

**How it showed.** 100 requests a second with `Last-Event-ID: 0` made a relay 6 to 9 s late. One client could also take all 10,000 streams, and all downloads, of the shipped nginx.

**Cause.** Each replay ran 2,048 epochs a turn on the runtime that follows the witnesses. nginx counted its limits by port alone.

**Fix.** Replays take turns, 16 epochs each, so one at most is ready to run. nginx gives one address 64 streams, 256 other requests at a time, and a download a second.

**Tests.** `replays_of_the_whole_history_delay_no_reading` (`crates/relay/tests/relay/floods.rs`): 7.4 s without the turns. `one_address_cannot_take_all_the_streams_or_downloads` (`nginx.rs`) fails on the old configuration.

**Cost.** A client that is far behind shares one turn with all others that are. A front end on 127.0.0.1 is exempt, and must ration its own clients.

**Left.** Many addresses can still fill the cache's places, and nginx cannot ration connections that send no request. Dams do not use the cache.
