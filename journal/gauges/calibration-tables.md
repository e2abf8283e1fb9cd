# Calibration tables

**The problem.** On a reach that falls 100 mm from gauge to gauge, ten stations out moved the level by 500 mm, and 14 stopped it. Rosters carried tables, and nothing applied them.

- **One step for all tables.** The design had a step for each. Thirty steps take over five minutes, in which the reach would report on two scales. The old step is still read, since format 6 stored it.
  A step of 16 KiB broke a bound: eight such amendments made a welcome of 378 KB, where 256 KiB are allowed. Batches of amendments are now cut by bytes too, between nodes and over HTTP.
- **No tables in a charter.** The witnesses enact orders while nothing signs, so a second way in would add nothing.
- **No report without a table, once there is a datum.** A newcomer's raw stage is an honest report that may be metres out, and liars could use that range. To inherit the leaver's table was rejected: a new mounting has another zero.
- **Each station is fitted to one reference.** The median of uncalibrated stations was rejected without a trial: liars can move it anywhere in the slope's 3 m.
- **The scorecard forgets a gauge's reports when its table changes,** or they would count against it for 45 minutes.

**The fit.** The worst error of 16 tables against the true relation, from the Llano's flood at a row a minute:

| Change | Worst | Why |
|---|--:|---|
| Weighted medians in 56 bands, and one lag | 34 mm | Lags snapped to whole minutes, since interpolation doubles each glitch of the reference |
| A median of three on the reference, and bands of 100 mm | 36 mm | The guess that kinks at the banks were the main cause was wrong: the error grew with the distance from the reference |
| A lag that may shrink with depth, by Manning's law | 24 mm | One lag had suited the crest, and biased the low levels |

The invented reach follows that same law, so the last row flatters the fit. No record of 30 real gauges in one reach was at hand, and the invented one has no looped rating or backwater.

**Instruments.** SDI-12 and commands take longer than Δ, so they are measured all the time and a tick takes the last result, for 60 s at most. Modbus is still asked at the tick.
The SDI-12 sensor in the tests is our own, since no other was found. The CRC is checked against the specification's examples, as other projects quote them.

**Tests that changed.** The test of message sizes pads amendments with tables instead of long names. The test of documented sensors reads `docs/gauges.md`, and covers every kind. No judge changed.
