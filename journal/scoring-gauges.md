# Telling a bad gauge from the first to see a flood

**The problem.** The steepest recorded flood that we have rises 263 mm a minute. If the wave takes five
minutes to cross the reach, sound gauges are 1.3 m apart, and 14 liars can put the reading at either
end of that. Yet a drift of 10 mm a minute, which is 300 mm after half an hour, must be flagged by then.

**Options.** Only the last was built; the others fell on paper.

- *Distance from the epoch's reading.* Any limit that spares the flood is over 1.3 m: two hours of drift.
- *Each report against the readings five minutes either side.* It must wait five minutes for the later
  readings. And liars can shave a sharp crest off the readings for another five, so a fault would have to
  last ten. Little of the half hour is left.
- *Fit a lag to each gauge.* Against the readings, liars vary the lag at will. Against each peer it
  is safe, but it assumes that a wave's speed does not change with the stage.
- *Range against range.* Over any span as long as the crossing, a sound gauge's range meets the
  readings' range (`reputation/logbook.rs` has the argument). It needs no later readings and no history:
  four numbers a gauge.

A flood makes all ranges overlap, and would clear a known bad gauge just when it matters. So a score rises
only with a gap, and falls only as far as the gauge's mean distance from the readings has.

**Measured** with `examples/gauges.rs` in `crates/adversary`, on eight USGS floods, with datum errors of
±12 mm and noise of ±8 mm. The traces have a row every 5 or 15 minutes, so we played them both as straight
lines and as steps, which are walls of water up to 4 m high.

| River | Honest flagged | Drifts flagged in 30 min | Slowest, min |
|---|---|---|---|
| Brays Bayou 2017 | 0 | 230 of 234 | 56 |
| Guadalupe, Bergheim 2025 | 0 | 108 of 117 | 73 |
| Guadalupe, Comfort 2025 | 0 | 113 of 117 | 48 |
| Guadalupe, Kerrville 2025 | 0 | 108 of 117 | 90 |
| Llano 2018 | 0 | 186 of 195 | 47 |
| Onion Creek 2013 | 0 | 92 of 98 | 38 |
| Patapsco 2018 | 0 | 113 of 117 | 75 |
| Pine Island Bayou 2019 | 0 | 234 of 234 | 29 |
| Four of `basin traces`' rivers | 0 | 8 of 40 | 69 |

**That is a miss:** the half hour holds only while the river is fairly slow. A drift must outgrow six
minutes of the river's movement. We chose that over accusing a sound gauge in a flood. A crossing time set
for each reach would narrow it for short reaches, and is not built.

**A real bad sensor.** Bergheim's second sensor rests on a floor over 2 m above low water, trails the
flood by metres, and agrees on the way down. The first scorecard (minute 8) calls it `stuck`. It is
`drifting` from minute 548, `sound` from 1,022 (truly 66 mm off), and `stuck` again from 2,066 (146 mm off).
No other gauge is flagged.

**Wrong guesses.**

- We first called a gauge stuck only if it never changed. The real one twitches on its floor, and its
  verdict changed back and forth over 70 times. Now it may move by 10 mm, and changes three times.
- We expected the weights to pull the reading back from 14 liars a metre high. With 30 reports they change
  nothing (mean error 18.3 mm either way at Comfort), since the clamp leaves two levels. With 6 gauges high and
  8 dead they halve the error, from 8.9 to 4.3 mm. So weights are all or nothing: grades would add little, and
  would let liars wear an honest gauge's weight down.
