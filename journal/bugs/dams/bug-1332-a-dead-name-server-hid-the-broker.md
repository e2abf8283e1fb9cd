# Bug 1332: a dead name server kept a dam from its broker

**Found by** an independent test of the programs beside failing name servers.

**How it showed.** With lookups of 5 s, a dam logged `Network timeout` for ever, and published nothing.

**Cause.** The dam passed a name with one address on to the MQTT library, which looked it up again within its own limit of 5 s.

**Fix.** The library is always given an address.

**Tests.** `test_a_dead_name_server_hides_no_source_and_no_broker`, in `interop/test_name_servers.py`.

**Cost.** None.
