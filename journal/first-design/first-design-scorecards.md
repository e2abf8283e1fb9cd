# How soon the first design's scorecards flagged a gauge

**This is a record of the [first design](../agreement/second-design.md).** The arithmetic of scoring is still the same, but a scorecard was then signed
up to three minutes after its span. [docs/reputation.md](../../docs/reputation.md) says how things are now.

`cargo run --release -p basin-adversary --example gauges -- RIVER.csv... --seed 2000` plays rivers to 30 gauges, the
last five minutes after the first. `--steepest --every-min 1` takes their steepest five hours, `--synthetic 100` the rivers of
`basin traces`, and `--flash 20 --every-min 11` invented floods that rise 3 to 12 m in an hour or two. The five floods were
recorded by the U.S. Geological Survey. No constant was tuned on them or on these seeds, but the two flash floods among
them showed the need for rule 2.

Drifts of 10 mm a minute, up or down, that were flagged within 30 minutes (the median is 19 to 27). Running stations
have been up for as much as three hours. Isolating liars drag too, and hold all the seats next to one gauge.

| River | Stations | Trials | No liars | 14 silent | 14 dragging | 14 isolating | Slowest, minutes |
|---|---|---|---|---|---|---|---|
| Five floods | running | 773 | 769 | 767 | 769 | 769 | 42 |
| | just started | 773 | 765 | 765 | 766 | 765 | 75 |
| Synthetic | running | 900 | 899 | 897 | 897 | 898 | 33 |
| | just started | 900 | 787 | 784 | 810 | 812 | 44 |
| The steepest five hours of two flash floods | running | 480 | 431 | 435 | 454 | 447 | 52 |
| | just started | 480 | 370 | 388 | 418 | 399 | 80 |
| Invented flash floods | running | 440 | 357 | 379 | 394 | 390 | 78 |
| | just started | 440 | 249 | 303 | 323 | 292 | 83 |

**So the half hour is not always kept** while a flood steepens. On recorded rivers, running stations
flagged all but three of these drifts within 45 minutes. A gauge that is already flagged stays so through a flood.

**No sound gauge was flagged** in 97,320 drift trials, or on 230,374 scorecards without a drift. They include the floods, recorded
and invented, played in steps, with noise of ±100 mm, with errors that wander by ±30 mm, fading by 1% along the reach, speeding up
by two different laws, and with three of those at once (`--shape`; the flash floods with `--seed 3000`).

The error against the level in the middle of the reach, in mm, on the Guadalupe at Comfort in July 2025 (`--errors`):

| Gauges a metre high | Dead | Mean, without weights | with | 99th percentile, without | with |
|---|---|---|---|---|---|
| 0 | 0 | 2.2 | 2.2 | 10 | 10 |
| 6 | 0 | 3.4 | 3.4 | 31 | 31 |
| 6 | 3 | 4.4 | 2.7 | 72 | 31 |
| 6 | 8 | 4.6 | 2.4 | 72 | 9 |
| 10 | 4 | 9.8 | 7.1 | 117 | 111 |
| 14 | 0 | 17.5 | 17.5 | 162 | 162 |
