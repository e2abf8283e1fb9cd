# Bug 125: behind the cache, streams and `epochs` stayed with a relay that was cut off

**Found by** a reader of the code, and then reproduced in real nginx.

**How it showed.** The first relay could reach no witness. Its streams said `unknown` of every epoch, new streams too, and so did `epochs`, though the second relay had each reading.
A dam or `basin watch` whose only source is the cache had the same. With both relays as sources they did not: a dam follows all at once, and `watch` leaves one that lacks a reading.

**Cause.** The fix of [bug 79](bug-79-cut-off-relay.md) covered only the pages, the feed and `latest`. And a stream that is open stays where it is.

**Fix** (`archive/src/http/deferring.rs`). The cache sends `Basin-Only-If-Current` for these too. For `epochs`, a relay that is behind still gives a final answer, since the other may lack that history.
A stream that was opened with the header ends when the relay falls behind. If neither is current it is served all the same, and ends every 15 s, so that it finds the one that comes back.

**Tests.** `a_stream_does_not_stay_with_a_relay_that_is_cut_off_…` and `an_epoch_is_served_whichever_relay_has_it_…` in `crates/relay/tests/relay/nginx.rs`.

**Cost.** While a relay is behind, the cache's streams end, and a client of `/v1/stream` fills the gap. A question about the open epoch waits for its deadline at the first relay before the second is asked.
A site must copy the configuration again, after it has upgraded its relays: an older one that is behind refuses the new values of the header.

**Found later,** by a tester of the fixes: with both relays cut off, a range that ran into the future took three periods, since each of the cache's three tries waited out an open epoch.

**Fix.** A relay that is behind refuses `or-final` after 200 ms, so only the last try waits. That also ends the wait at the first relay which the cost above names. Test: `a_server_that_is_behind_keeps_no_cache_waiting_for_the_open_epoch`.
