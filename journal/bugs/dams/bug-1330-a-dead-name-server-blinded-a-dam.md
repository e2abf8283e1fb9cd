# Bug 1330: a dead name server blinded a dam

**Found by** an independent test of the programs beside failing name servers.

**How it showed.** The first of two name servers died, so each lookup took 5 s. Once its streams had ended, the dam stayed at quality 2 beside healthy sources. `basin fleet` said that no witness answers.

**Cause.** A request had 2 or 3 s, which covered the lookup. Each try began a new lookup, and dropped its answer.

**Fix.** All HTTP clients use [one shared lookup for each name](../../relays/one-lookup-for-each-name.md). A name's first lookup does not count towards a request's time. A station looked its Modbus gauge's name up within each sample's time, and now uses the same lookups.

**Tests.** `test_a_dead_name_server_hides_no_source_and_no_broker` and `test_a_dead_name_server_hides_no_gauge`, in `interop/test_name_servers.py`.

**Cost.** A name that never resolves delays a program's first request to it by up to 12 s.
