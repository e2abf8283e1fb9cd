# Bug 117: a metered station fetched for one client at a time

**Found by** a tester of the operator's tools and a tester of the core, both on real processes.

**How it showed.** A healthy station with `backfill_bytes_per_s = 0` said `unknown` to four of five clients that asked at once for old readings, and of 936 epochs in a range of 1,000.

**Cause.** The node kept one wanted epoch, and dropped the others. For a range, the server told it only of the four newest gaps, which lie in one page.

**Fix** (H1). A node keeps up to 64 wanted epochs, and looks for those of different pages side by side, so one that nobody knows holds up no other page (`history/search.rs`).
The server tells it the newest gap of each page, and the next as each is filled (`http/outcomes.rs`). At a metered node a client waits up to 1.5 s, which leaves time to ask a second witness.
`export` asks again for a stretch that skips a page, for as long as each try brings more.

**Tests.** `h1_a_metered_station_fetches_for_all_clients_that_ask_at_once`, `h1_the_owner_is_asked_for_every_page_that_a_range_lacks` and `h1_an_export_asks_again_for_a_page_that_its_server_has_fetched_meanwhile`.

**Cost.** A metered node says `unknown` after 1.5 s, and not 0.4 s. Clients can have a node ask 64 short questions at a time, and not one. What it is sent is rationed as before.

**Found later,** by a reader of this entry. Of clients that each asked for one epoch, most got `unknown`, though all their epochs lay in three pages: the node kept 64, and could take a round trip for each.
The requests that wait for one page now become one, for the newest of them. Test: `h1_a_metered_station_fetches_for_a_crowd_that_asks_for_each_epoch_by_itself`. No cost on the wire.

**Found later,** by a tester of the promises, on real processes. A stream that resumed at a metered station said `unknown` of old epochs, and never asked for them. It now fetches a page ahead (`http/stream.rs`).
Test: `h1_a_metered_node_fetches_for_a_stream_that_resumes_until_that_fails`. Cost: such a stream waits up to 1.5 s for each page. After one has failed it waits for no other, so that it gets to the news.

**Left.** That ration (B2): about 24 pages of each witness at once, and then under one a second. Without it, strangers could spend a station's link, and liars a witness's.
To wait for it would outlast a client's timeout. `h1_a_metered_station_returns_however_much_history_is_asked_for` shows it, and is expected to fail.
