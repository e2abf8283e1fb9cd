# Bug 1202: stations on slow clocks report today's level for past epochs

**Found by** an independent test of the core.

**How it showed.** All stations lost power, and the witnesses marked the epochs `missed`. The river rose from 1 m to 7 m just before the stations came back, with clocks that went on from where they had stopped.
The relay then served every station's signed report of 7 m for an epoch long before the rise, when all of them were off. The reports stay after the clocks are set right.
The stations were in touch with five witnesses whose clocks were right, so this is not the unchecked clock of a station that is cut off. It breaks P73, by which a node with a wrong clock is only out, and rule A9.2. It also showed with 30 stations at the default period.

**Cause.** That of [bug 1201](bug-1201-slow-clock-erases-a-record.md). The old `missed` lets the station report for the past epoch. That epoch has no reading, so the report enters the record, and the witnesses take it as a late one.

**Fix.** A station that three witnesses find slow makes no report. It dates no level by its own clock either, if they say that they have settled its epoch or a later one ([bug 1443](../clocks/bug-1443-a-slow-station-in-touch-keeps-no-crest.md)). Without that word it may be the witnesses that are ahead, and the level is needed.
Our first try went by the station's own outcomes. It failed, because a station drops the proof of a run of misses that ends beyond its clock. So the answer to a question about the time now names the witness's newest outcome.

**Test.** `test_stations_on_slow_clocks_report_no_new_level_for_the_past` in `interop/test_records_and_clocks.py`. The simulator's test is `a_station_that_is_back_on_a_slow_clock_keeps_its_record_and_dates_no_new_level_by_that_clock`.

**Cost.** Five bytes in that answer, which is part of wire format 13. Levels that a slow station saves before it reaches the witnesses, or for epochs that they have not settled, still carry its clock's date.
