# Bug 77: a warning stood for ever after the stages were changed in a flood

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** Two relays were restarted in turn with a lower flood stage. Each named the new warning after another epoch, and one of those was never ended.

**Cause.** A relay that had spent the true warning's identifier made its own log the true one. It then had nothing to cancel, and consumers dropped its all clear as a copy of the other's.

**Fix.** It keeps the true log beside its own. When the true one moves on, it shows that, and cancels its own warning, as after a gap ([bug 19](bug-19-lost-alerts.md)).

**Test.** `relays_whose_stages_are_changed_one_after_the_other_…` in `crates/residents/src/alerts/tests.rs`.

**Cost.** One more `Cancel` in the feed.

## Behind the cache

**Found by** another tester of the clients and connectors, on real processes.

**How it showed.** The same restarts, read through the shipped cache. It asks the second relay only while the first is away, so the second's `Cancel` never came.

**Cause.** A relay named its own warning after the epoch in which it happened to restart.

**Fix.** It goes through the readings again from the first name that is free, so relays that have given the same alerts choose the same one.

**Test.** `one_relay_ends_the_warning_that_the_other_gave_…`. **Cost.** None.

If an alert falls due between the two restarts, the relays have not given the same ones. That is what is left of bug 19.
