# Bug 77: a warning stood for ever after the stages were changed in a flood

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** Two relays were restarted in turn with a lower flood stage. Each named the new warning after another epoch, and one of those was never ended.

**Cause.** A relay that had spent the true warning's identifier made its own log the true one. It then had nothing to cancel, and consumers dropped its all clear as a copy of the other's.

**Fix.** It keeps the true log beside its own. When the true one moves on, it shows that, and cancels its own warning, as after a gap ([bug 19](bug-19-lost-alerts.md)).

**Test.** `relays_whose_stages_are_changed_one_after_the_other_…` in `crates/residents/src/alerts/tests.rs`.

**Cost.** One more `Cancel` in the feed.
