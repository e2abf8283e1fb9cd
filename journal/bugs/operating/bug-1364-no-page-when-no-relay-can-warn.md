# Bug 1364: nobody was paged when every relay was dead

**Found by** an independent test of the operator's tools.

**How it showed.** The shipped rules raised only the ticket `BasinProcessDown`.

**Cause.** No rule looked at what relays are for.

**Fix.** Relays export `basin_relay_can_warn`. `BasinNoRelayCanWarn` pages for a reach with stages, and remembers those reaches while a relay is down. `BasinAllRelaysDown` needs no memory, and so also works after Prometheus has been away.

**Tests.** `deploy/prometheus/spares.test.yml`.

**Cost.** Both page when every relay is dead.
