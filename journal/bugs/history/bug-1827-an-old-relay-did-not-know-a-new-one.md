# Bug 1827: an old relay could not get reports back from a new one

**Found by** an independent test of the runbooks.

**How it showed.** A relay was added, and nobody ran `basin join` at the old one. After a lost disk, the old relay never asked the new one.

**Cause.** A relay asked only its `peers`, while the witnesses deleted by their own `relays`.

**Fix.** Witnesses name the relays that give them valid receipts, in a header of `reports/held`. A relay copies reports from each that three witnesses name (`relay/src/keepers.rs`).

**Test.** `a_relay_gets_old_reports_back_from_one_that_only_the_witnesses_name` in `crates/relay/tests/relay/handover.rs`.

**Cost and what is left.** A relay hears of a new one within an hour. Readings and alerts still go only between `peers`.
