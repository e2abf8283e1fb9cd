# Bug 186: the cache took the CSV download from a relay that was cut off

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** The first relay was cut off. The page showed the second relay's flood, and its download said `unknown` for each of those readings.

**Cause.** The fixes of bugs [79](bug-79-cut-off-relay.md) and [125](bug-125-streams-stay-behind.md) left out the download's location.

**Fix** (`deploy/nginx/basin.conf`). It asks with `Basin-Only-If-Current` too.

**Test.** `a_download_does_not_come_from_a_relay_that_is_cut_off_…` in `crates/relay/tests/relay/nginx.rs`. **Cost.** A site must copy the configuration again.
