# Bug 82: `export` from a relay that was behind returned 0 without most of the history

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** A relay on an old disk reached no witness. `export` wrote `unknown` for 140 saved readings, and said nothing.

**Cause.** A page counted as due only if a later reading had been seen, so any tail of `unknown` passed.

**Fix.** If an epoch that ended over 30 s ago is `unknown` and no server is healthy, `export` writes the rest and fails.

**Test.** `an_export_from_a_server_that_has_not_caught_up_fails` in `crates/relay/tests/relay/history.rs`.

**Cost.** One more question to each server, in that case only.
