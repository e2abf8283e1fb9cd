# Bug 189: one glitch of a gauge that measures seldom got it flagged

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** In still water, a gauge that measured every 2nd or 12th epoch had one glitch of 7 m in a span. It was `drifting`, 291 or 583 mm off.

**Cause.** A station repeats its gauge's last measurement, and only a single report could be a glitch.

**Fix.** A run of up to twelve equal reports that is over 150 mm beyond the reports on both sides may also lie at their levels (`doubted` in `reputation/src/curve.rs`).
It is not taken out, since it may be a crest. The same goes for the hole between two lone reports ([bug 175](bug-175-sound-gauge-flagged.md)).
Only a lone one is doubted: no other within 48 epochs sticks out half as far. So a stuck gauge cannot hide behind them ([bug 172](bug-172-flipping-gauge.md)).

**Measured** with the old crate and the new on the same 52,000 trials: seven gauges, with random waves, lags, noise, rates of measuring and losses.

| One gauge | Trials | Flagged before | after |
|---|--:|--:|--:|
| Sound, with one glitch that is reported 2 to 12 times | 3,925 | 907 | 76 |
| Sound, with two glitches in one outage | 4,090 | 29 | 0 |
| Off by 170 or 500 mm | 7,945 | 5,969 | 5,969 |
| Drifting | 4,097 | 3,150 | 3,149 |
| Stuck, but right once a span | 3,813 | 3,813 | 3,813 |
| Wild, or 2 m off for a third to three quarters of the time | 16,203 | 15,051 | 15,051 |
| 1 m off for three minutes, once | 4,022 | 2,425 | 2,419 |
| Off by 500 mm, and with glitches | 3,925 | 3,359 | 3,186 |

In the 173 that the last row lost, the old code misses the offset too once the glitches are left out. No gauge was newly flagged, and none of the six others ever was.
`examples/gauges --flash 6 --every-min 47 --seed 3000 --shape everything`, with 30 gauges and liars, prints the same before and after.
A tester's own 30,000 trials lost one fault of 20,655. Its pairs of glitches flag no gauge now. Both testers' cases were run again on real processes, and every gauge was sound.

**Still open.** Two such glitches within four minutes, and one that is not 150 mm beyond the next measurement of a steep river.

| For | What was tried | How it failed |
|---|---|---|
| Two glitches | Doubt every pair of lone reports, however near the next | It missed 108 of that tester's 20,655 faults |
| Two glitches | Ask for only four times a run's own length between two | It missed 12 more of the 15,051 above. Doubts could then cover every mean, and so hide a drift |
| A steep river | Doubt from 100 mm | It cleared no more of the sound gauges (95 flagged, against 92), and missed more faults |

**Tests.** In `crates/reputation/tests/sound_gauges.rs`: `one_glitch_is_no_fault_…` for the fix, and `a_gauge_that_is_often_wrong_…` and `a_stuck_gauge_cannot_hide_…` for its limits.
`two_glitches_are_no_fault_though_…` and `a_small_glitch_on_a_steep_rise_…` are expected to fail.

**Cost.** A gauge that is wrong for one minute in five, and right otherwise, is no longer flagged. A fault that began in a span's last minute may be flagged a page later. No format changes.

A tester of the fix found that pages go on in a rolling upgrade, and that [known issue 171](../../../docs/known-issues.md) is slightly wider: 45 of 7,207 bad gauges that mix long holes with held glitches are newly missed.
