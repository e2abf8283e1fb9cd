# Bug 759: a peer's own warning outlasted the all clear

**Found by** an independent test of the connectors.

**How it showed.** The settings were changed in a flood, and the river fell by way of a lower stage. A consumer that had read both relays kept "Major flood" until it expired.

**Cause.** A relay remembered only the last warning that each peer had named.

**Fix.** It remembers the last 16, and ends them all with the flood. Until then the graver warning still stands beside the lesser. Ending it sooner takes a warning of this relay's own, which the peers would then have to end in turn.

**Tests.** `a_peers_own_warning_is_ended_though_the_peer_has_named_another_since`.
