# Bug 1201: a station on a slow clock erases its record of an outage

**Found by** an independent test of the core.

**How it showed.** A station saved a crest on a right clock. It restarted on a slow clock, which showed a time within the outage, and was set right some seconds later. The relay never got its crest.
That breaks P123, P73 and P13. With a right clock the crest arrives. It also arrived with a clock that was an hour slow, and so before the outage.

**Cause.** An outcome near a station's own epoch passes for proof that its clock is right (`settled_for` in `crates/protocol/src/time/mod.rs`, and `has_outcomes` in `station/reporting.rs`). It proves only that the clock is not ahead. There are two ways on from there, both in `station/record.rs`:

- While the reach signs nothing, the station's newest outcome stays near its own epoch, because `on_outcomes` drops any later `missed`. So it trusts its clock, and `send` drops every later entry as one from the future.
- Once the reach signs again, the station still reads its gauge for each past epoch that its clock shows. `note` puts that level in the place of the epoch's entry.

**Fix.** Open. Send, drop and replace only once the witnesses' fresh clocks show that the station's is not behind. Each answer to a greeting has such a clock.

**Tests.** `test_known_issue_a_station_that_starts_on_a_slow_clock_keeps_its_record` and `test_known_issue_a_slow_clock_that_passes_over_a_record_leaves_it_whole` in `interop/test_records_and_clocks.py`.
