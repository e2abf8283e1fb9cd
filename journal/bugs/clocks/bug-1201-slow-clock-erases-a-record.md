# Bug 1201: a station on a slow clock erases its record of an outage

**Found by** an independent test of the core.

**How it showed.** A station saved a crest on a right clock. It restarted on a slow clock, which showed a time within the outage, and was set right some seconds later. The relay never got its crest.
That breaks P123, P73 and P13. With a right clock the crest arrives. It also arrived with a clock that was an hour slow, and so before the outage.

**Cause.** An outcome near a station's own epoch passes for proof that its clock is right (`settled_for` in `crates/protocol/src/time/mod.rs`, and `has_outcomes` in `station/reporting.rs`). It proves only that the clock is not ahead. There are two ways on from there, both in `station/record.rs`:

- While the reach signs nothing, the station's newest outcome stays near its own epoch, because `on_outcomes` drops any later `missed`. So it trusts its clock, and `send` drops every later entry as one from the future.
- Once the reach signs again, the station still reads its gauge for each past epoch that its clock shows. `note` puts that level in the place of the epoch's entry.

**Fix.** A station sends its record, and so drops entries from the future, only once three witnesses' answers show that its clock is not over two periods slow (T3). A witness that finds the clock slow bears no tick out, so no live report replaces an entry.

**Tests.** `test_a_station_that_starts_on_a_slow_clock_keeps_its_record` and `test_a_slow_clock_that_passes_over_a_record_leaves_it_whole` in `interop/test_records_and_clocks.py`. The simulator's test is `a_station_that_is_back_on_a_slow_clock_keeps_its_record_and_dates_no_new_level_by_that_clock`.

**Cost.** A station whose clock stays slow sends no record until the clock is set right. Meanwhile it asks for the time in each epoch.
