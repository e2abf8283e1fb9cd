# Bug 1720: a wait for reports doubled a witness's packets

**Found by** an independent study of overload.

**How it showed.** In an epoch with a wait for reports, a witness received 209 packets among liars and 269 after a power cut, against 80 in calm. Liars can force that wait in every epoch.

**Cause.** Four rules each took the wait for a sign of trouble. Stations knocked every 600 ms, asked for the proposal at their promised time, and sent every witness two copies of their word that they had waited. No promise reached past the last call, so they also echoed to every witness.

**Fix.** A station says that it has waited only to a witness that asks, may put its promise off past the last call, and knocks only after that call. [A quiet wait](../../speed/a-quiet-wait.md) has the options and the figures.

**Tests.** `crates/adversary/tests/waiting/quiet.rs` bounds the messages of such epochs, and `crates/protocol/tests/unanimous_model.rs` has the promise that is put off.
