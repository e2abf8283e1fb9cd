# Telling a bad gauge from the first to see a flood

**The problem.** The steepest recorded flood that we have rises 263 mm a minute. If the wave takes five
minutes to cross the reach, sound gauges are 1.3 m apart, and 14 liars can put the reading at either
end of that. Yet a drift of 10 mm a minute must be flagged in half an hour. A span and its review take up to
8.6 minutes of that, so the evidence may be 214 mm.

**The first design** compared the range of a gauge's reports over six minutes with the range of the readings.
It accused nobody in a flood, but a drift had to outgrow six minutes of the river's movement, and the noise too.
And 14 liars with one drifting gauge could drag the readings after it, which got sound gauges flagged.

**Next** gauges were compared in pairs, at the lag that suits each pair best, over 45 minutes
(`reputation/curve.rs`). Liars have no say in a pair of sound gauges. The ranges stay, in pairs too, because they
show a gross fault in the first span. It holds 134 KB. The figures here are of that design;
[lags-and-liars.md](lags-and-liars.md) says how it was mended.

**Measured** with `examples/gauges` in `crates/adversary`. We tuned on Comfort, Onion Creek, Brays Bayou and
seeds 1 to 100. These are five other USGS floods and seeds from 1000: drifts flagged in 30 minutes, without
liars.

| River | Trials | Ranges | Pairs | Pairs, stations just started |
|---|---|---|---|---|
| Five floods | 773 | 740 | 766 | 764 |
| With noise of ±100 mm | 773 | 7 | 768 | 765 |
| Synthetic | 900 | 156 | 899 | 785 |
| Synthetic, from its first second | 100 | 3 | | 100 |
| Steepest five hours at Kerrville and Bergheim, a trial every minute | 480 | 155 | 389 | 333 |

**Why the rest are missed.**

- *A steep limb.* A real wave runs faster as it deepens, so its lag shrinks on a rise, and that is just what a
  drift looks like. We allow for it, and the drift hides in the allowance.
- *No past.* The synthetic river's waves last about as long as the evidence, so a wrong lag soaks up much of
  one drift. It cannot also fit the waves before. With 30 minutes of memory 7 of 720 tuning trials were late,
  and with 45 none.
- *Missed epochs.* With 14 silent, the tolerance rule misses the steepest part, and only signed epochs are noted.

**What lost.** Each time we chose a late flag over a false one.

- *A lag that may not change* (commit 71c149f) flags 469 of the 480 on the steep limbs. But where the wave speeds
  up by Manning's law it raised 7 false flags without liars and 135 with. A tighter allowance, scaled by the
  depth, flagged 412, and brought sound gauges within 2 mm of a flag.
- *Preferring the lag that leaves a straight difference* (commit 3e328e4; it overflows unless `now_mm` is floored
  at 0, as it was when measured) cut the misses of just started stations from 7 to 3 of 90. But the straightest lag
  is not always the true one: with wandering errors and dragging liars it flagged a sound gauge in 11 of 96
  trials, against none.
- *Counting a change in the difference one and a half times* gained a few trials, and raised 127 false flags on
  wandering gauges. Means over five minutes, not two, missed more: they see the drift later.

**On real processes,** at the default period: 30 stations on a synthetic river, 13 of them `slander`, one gauge
drifting down by 10 mm a minute from the start, one stuck and one dead. `basin status --reach` and a relay's HTTP
named the last two after 9.9 minutes and the first after 27.9, and never another. No other scored over 6 mm, and none
of 365 epochs was missed. (That build remembered 30 minutes, which is more than it had seen.)

**A real bad sensor.** Bergheim's second sensor rests on a floor over 2 m above low water, trails the
flood by metres, and agrees on the way down. The first scorecard (minute 8) calls it `stuck`. It is
`drifting` from minute 548, `sound` from 1,022 but for three scorecards, and `stuck` again from 2,066
(137 mm off). No other gauge is flagged.

**Wrong guesses.**

- We first turned down a fitted lag on paper, since a wave's speed changes. That is true, and costs only the
  steepest hours.
- We first called a gauge stuck only if it never changed. The real one twitches on its floor, and its
  verdict changed back and forth over 70 times. Now it may move by 10 mm.
- We expected the weights to pull the reading back from 14 liars a metre high. With 30 reports they change
  nothing (mean error 17.5 mm either way at Comfort), since the clamp leaves two levels. With 6 gauges high and
  8 dead they halve the error, from 4.6 to 2.4 mm. So weights are all or nothing: grades would add little, and
  would let liars wear an honest gauge's weight down.
