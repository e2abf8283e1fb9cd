# Bug 1443: a slow station that is in touch keeps no crest

**Found by** an independent test of the core's fixes.

**How it showed.** Two of three stations were dead, so the witnesses marked each epoch `missed`. The third station's clock was four periods slow while a crest passed. The relay never got that crest, even once the clock was right. It gets it from version 0.3, and from a station whose clock is right.
Stations that all came back from a blackout, on clocks that went on from where they had stopped, lost a crest too. That breaks P13, and [the manual](../../../docs/kept-reports.md#a-station-that-is-cut-off) names no such limit.

**Cause.** The fix of [bug 1202](bug-1202-new-levels-for-past-epochs.md). `keep_the_record` in `crates/protocol/src/station/reporting.rs` reads no gauge while `Clocks::is_long_past`, which holds for as long as the witnesses settle epochs ahead of the station's clock.

**Fix.** The station saves the level under the epoch that three witnesses' clocks have reached, which it has from the same answers (`standing_for_the_record`). Whether it may have reported already is asked of that epoch too, so it never signs one twice. It still sends nothing until its clock is right.

**Tests.** `test_the_last_station_keeps_a_crest_on_a_slow_clock`, in `interop/test_record_on_a_slow_clock.py`. The simulator's `a_station_in_touch_on_a_slow_clock_keeps_a_crest_under_its_true_date` also checks the date.

**Cost.** None while the reach signs. Such a level is dated by when the gauge answered, so its epoch may be one later than on a right clock.
