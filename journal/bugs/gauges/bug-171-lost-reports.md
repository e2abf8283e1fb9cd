# Bug 171: a gauge that lost one report in six was never judged

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** A gauge that was stuck 2 m off stayed `sound`, and a repaired one stayed `drifting`.

**Cause.** A gauge was judged only with 62 reports in the span, and `silent` only with under 36. Between the two its last score was repeated.
Nor did it count as a neighbour, so 14 liars and one bad gauge could get the sound ones flagged.

**Fix.** 31 reports are enough. What the 62 stood for is now asked for itself, and lost reports are allowed for where they were not:

- Two ranges count only if each gauge reported over a crossing after the other first did. A range with a long hole does not count.
- A hole is bridged for ten epochs, not twelve. Twelve over a sharp crest flagged a sound gauge.
- A report between two holes may be a glitch, so it is known no better than they are.
- Still water is told by the newest means that are known. With its last report lost, a repaired gauge was judged by its past. Where none is known lately, the past is not held against it.

**Measured** with `examples/gauges --flash 6 --every-min 47 --seed 3000 --shape everything`, changed to drop reports from the logbook at random.
Drifts flagged in 30 minutes by running stations, of 144, and trials that flagged a sound gauge, of 288. With no drift none was flagged, before or after.

| Lost | In time, before | after | Sound gauge, before | after |
|---|--:|--:|--:|--:|
| 17% at every gauge | 1 | 143 | 0 | 0 |
| 12%, in fours | 93 | 143 | 1 | 0 |
| 25%, in fours, at every fourth gauge | 80 | 143 | 68 | 0 |
| 35% at every gauge | 0 | 130 | 0 | 4 |

At 35% a sound gauge is now and then silent, which beside 14 liars and a drifter is a 16th fault. Before, nobody was judged there at all.
A tester of the fixes bore that out with a copy of this workload, on the crate alone. It flagged sound gauges in 10 of 444 trials. In all ten a sound gauge had only 27 to 30 reports in that span, and in none did all have 31.

**What lost.** Judging only gauges with no long hole. The others were then missing as neighbours, and the third row had 127 trials with a sound gauge flagged.

**Still open.** Holes of over ten epochs that leave no two minutes whole, with one at an end of the span. There is then no mean, and no range that lasts a crossing.
To call such a gauge `silent` would be false, since it reports half the time. To bridge its holes flags sound gauges, as above.

**Tests.** `a_bad_gauge_is_flagged_though_…`, `a_repaired_gauge_clears_though_…`, `a_glitch_between_two_lost_…`, `no_wave_counts_against_gauges_that_lose_…` and `liars_cannot_frame_the_sound_gauges_while_…` in `crates/reputation/src/logbook.rs`.

**Cost.** A gauge of which little is known is close to every other. While there is one, a fault of 100 to 220 mm can be flagged later.
In a flood with reports lost in bursts, up to 13% of that tester's trials missed an offset of 170 mm, or a drift, that the old code caught.
Gauges that were never judged are now open to [bug 175](bug-175-sound-gauge-flagged.md). No format changes.
