# Bug 137: `export` returned 0 without most of the history

**Found by** a tester of the operator's tools, and by the promise check, on real processes.

**How it showed.** On a host that had been cut off for 100 epochs, `export` wrote `unknown` for 103 saved readings. With its clock 75 s behind it left out 75 epochs and a page, and 600 s behind it wrote an empty file. Each time it returned 0.

**Cause.** Bug 82's fix took `unknown` from any healthy server, but a station or witness that is cut off stays healthy. And the export ended at its own clock's epoch, though it had just verified a later reading.

**Fix.** Health is no longer asked for: an epoch that ended over 30 s ago, and that is `unknown` and under no page, fails the export. If the newest reading is from after the clock's time, the export ends with that reading.

**Tests.** `and_so_does_one_from_a_healthy_server_that_has_been_cut_off_since` and `an_export_goes_on_to_the_newest_reading_though_its_clock_is_behind` in `crates/relay/tests/relay/history.rs`.

**Cost.** The export also fails, after writing all that it has, while the reach itself cannot settle an epoch, or if the clock is over 30 s ahead. Neither can be told from being cut off.
