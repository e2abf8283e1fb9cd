# Bug 161: a relay gave no alert again after its reach was commissioned anew with a longer period

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** The reach's pins were removed, but not `alerts-r01.json`. The relay was healthy, served the new readings, and gave no warning at 6.5 m.

**Cause.** A longer period has lower epochs. The saved alerts were far ahead in those, so every reading was taken for an old one ([bug 91](bug-91-alerts-outlive-the-data.md)).

**Fix.** The file records the period. If that has grown, the alerts start afresh. The earlier warnings are cancelled once the relay has been through a new reading, and not before, since silence is no all clear.
A shorter period has higher epochs, and needs nothing.

**Test.** `a_reach_that_is_commissioned_anew_with_another_period_…` in `crates/residents/src/alerts/tests/changes.rs`.

**Cost.** One `Cancel`, and two more fields in the file. An older one is taken to be of the present period: so upgrade first, or remove it.
