# Bug 1363: `fleet --check` passed while no relay could warn

**Found by** an independent test of the operator's tools.

**How it showed.** The relay with flood stages died in a flood. The other had no `residents`, and counted as a source.

**Cause.** `fleet` counted any healthy relay.

**Fix.** A relay's `/healthz` names the reaches for which it has no stages, and `fleet` does not count it for those. If every relay answers and none has stages, the basin gives no alerts by design, and passes as before.

**Tests.** `test_a_relay_without_stages_stands_in_for_none_that_has_them`.

**Cost.** A basin whose relays have no `residents` setting fails the check while one of them is silent, since that one may have had the stages. At first that also hit every reach that has no stages by design ([bug 1710](bug-1710-fleet-counts-no-relay-for-a-reach-without-stages.md)).
