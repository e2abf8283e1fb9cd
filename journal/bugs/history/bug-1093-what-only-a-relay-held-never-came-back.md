# Bug 1093: what only a relay still held never came back

**Found by** an independent check of the promises, and an independent test of the epochs.

**How it showed.** Every station and witness came back with an empty data directory. The old readings were `unknown` there for good. No page was ever signed again, since each names the one before.

**Cause.** Nodes asked only each other for history.

**Fix.** A witness whose newest gap has stood for 12 periods asks its relays, checks what they give, and hands it to its machine as an answer. Stations then fetch it as usual. Keeping the last page among the spare copies would have mended the pages, and not the readings.

**Tests.** `test_readings_and_pages_come_back_from_a_relay_to_nodes_that_were_all_emptied`.

**Cost.** While a gap lasts that the relays have too, two requests to each relay for each page with a gap, every 120 periods. Missed epochs come back only with their page. The simulator has no relays, so it does not try this.
