# Bug 1047: a reach that closed without its stations kept every relay unhealthy

**Found by** an independent test of the clients.

**How it showed.** After a restart two days later, `/healthz`, `latest` and the history were 503, though the relay held every outcome.

**Cause.** A server caught up only by the last page or by witnesses that had caught up. There was no such page, and the witnesses were at rest.

**Fix.** A server that holds every outcome from its newest reading to the closing has caught up.

**Tests.** `o16_a_server_that_holds_every_outcome_needs_neither_the_last_page_nor_a_witness`.

**Cost.** None.
