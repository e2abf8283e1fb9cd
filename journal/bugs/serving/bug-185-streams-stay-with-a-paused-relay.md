# Bug 185: behind the cache, a dam and `watch` never got past a first relay that was paused

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** The first relay was paused, and the second was healthy. A dam and a `basin watch` whose only source was the cache got no reading for as long as the pause lasted. It took a cache with no other traffic.

**Cause.** nginx has one timeout for a header and for what follows, and a stream's is a minute. These clients give up after 2 and 3 s. nginx then dropped its request, held nothing against the relay, and sent the next try there too.

**Fix** (`deploy/nginx/basin.conf`). Before it opens a stream, the cache asks for a path that does not exist. That request has the usual 3 s, and goes on though the client has left.
A relay that does not answer is shunned for 10 s, so the client's next try gets the other.

**Test.** `a_client_as_impatient_as_a_dam_gets_its_stream_past_a_relay_that_is_paused` in `crates/relay/tests/relay/nginx.rs`.

**Cost.** One more short request for each stream that is opened. A site must copy the configuration again.

**Broken, and mended.** That request doubles the ports which a closed stream keeps for a minute. A tester of the fix opened 550 streams a second from one address, and residents got 502.
An address may now open 20 a second, after a burst of 128 (`one_address_cannot_use_up_the_ports_by_opening_streams`). A request for a missing alert costs a port too, and is not rationed. One address used up the ports to the first relay so, but no resident was refused.

**Limits.** A stream that is open when its relay hangs is silent until the client gives it up, or the cache does after a minute. A dam gives up after two periods and a second.

**Checked by somebody else.** The tests now wait for nginx by a path that asks no relay, and that is stricter. With the old configuration this test fails, but passes if it waits by `/healthz` as before.
