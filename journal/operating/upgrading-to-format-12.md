# Upgrading to wire format 12

Many changes share wire format 12 and data format 10. The question was whether a calibrated basin of commit 433fbe22 can take them by the runbook, in a flood, and lose nothing.
Every run used real processes of both releases on one core. The relays had converted their stages, and a warning stood, or in one run the flood began while both relays were off.

## What was run

One reach of 30 stations and four witnesses, with epochs of 5 s, missed 2 epochs at the change. It then gained a fifth witness, swapped a station, and missed 1 more when every process restarted.
Both releases audited its export: 2 pages, 141 signed epochs and 3 missed. The key, the old readings, the sampled reports and the warning were unchanged.
Two old dams had quality 1 in every signed epoch, and the old Python client's stream lacked no reading.

About 25 more runs had 4 to 6 stations and epochs of 2 s. Most scenes ran once.

| Scene | Epochs missed at the change | What else was seen |
|---|--:|---|
| Five or six witnesses, a removal of the sixth that waited, an odd size, or an earlier recovery | 2 | |
| One of four witnesses dead | 2 | Orders went on after `basin vouch` |
| One or two of six stations off | 2 | They changed by themselves later. One that shared its file of rosters with upgraded nodes did not start after a swap |
| Two of four stations emptied at the change | 3 | The old parts gave the shares back, from six witnesses too |
| Both relays off, and one emptied | 3 | Both got the old reports, kept their converted stages, and warned |
| A fifth witness, a calibration or a setting waited | 2 | The new program carried each out |
| A swap waited | 2 | It was skipped for want of a table, and worked when it was planned again |
| A change of datum waited | 2 | It was enacted, and both relays said that they could not warn |
| Five epochs open beside a dead witness | Those of a stop | The old log could enact no order. After a stop and a start they were undecided, and readings went on |

Old backups, exports, CSV files, plans, orders and an enrolment file all worked with the new program. Old dams followed a reach through a rebuild.
A new dam gave no level before the change, from old relays or old stations: it stayed at quality 4. Before it asked the stations for the time, old relays had given it quality 1.

## What was mended

- The first steps said to add `relays` once the new release is installed. But a node runs the old program until the order, and that refuses the line at its next start. The runbook now adds settings after the change.
- A flood that spans the change is carried on by each relay's own messages. Two relays that wrote within one second gave the same message, and each then ended it twice. They now compare what a reference shows.
- The test of old parts had lost its point, because an upgraded reach makes a new sharing before the test empties a station. A new test empties two of four before the first start.
- No fixture had converted stages or an order that waited, and the frozen samples lacked seven of format 10's values.

## One failure that was not traced

The upgrade test of `wire-6` once gave up after 60 s. Five such basins shared one core with the reach of 30, and all five stalled for 40 to 67 s.
Six in that company later filled the core, stalled for up to 27 s, and passed. Without the large reach, all tests passed twice, and the stall was 7 s at most.
Ten small basins that restarted together on one core missed at most 2 epochs each, under either release.
