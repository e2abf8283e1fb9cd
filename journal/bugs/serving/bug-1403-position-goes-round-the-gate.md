# Bug 1403: a question by position went round the gate of the datum

**Found by** an independent test of the fixes for failed reads and lost rosters.

**How it showed.** A relay had lost the roster of a calibration, and knew it. EDR's `locations/r01` was 503. But `position` gave 251 m "above the gauges' own zero", for a level on NAVD88. That breaks P121.
A path that spells the reach `r%30%31` passes too, and `reports?raw=yes` then answers `200 []`.

**Cause.** `take_turns` in `crates/server/src/turns.rs` looked for a reach in the raw path, and EDR's `series` had no check of its own.

**Fix.** The gate takes the reach from the route's decoded parameter, as the handlers do. `series` checks the archive that it is given.

**Test.** `test_a_relay_without_its_rosters_gives_no_level_by_position` in `interop/test_lost_rosters.py`.
