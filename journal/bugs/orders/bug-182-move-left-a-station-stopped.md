# Bug 182: an interrupted `move` returned 0 when it was run again, and left the station stopped

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Ctrl-C came after the station was stopped and before it was started. The next run printed nothing, and the station stayed down.

**Cause.** Nothing told a station that `move` had stopped from one that was down before.

**Fix** (`cluster/src/relocate.rs`). `move` leaves the file `nodes/NAME/restart` before it stops a process, and whatever starts that removes it.

**Test.** `a_move_that_stopped_its_station_starts_it_when_it_is_run_again`. In the tester's case all three stations came back.

**Cost.** One empty file, for a moment.
