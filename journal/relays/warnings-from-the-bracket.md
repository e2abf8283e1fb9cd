# Warnings go by the bracket

**Problem.** With 15 of 30 stations gone, a reach signs nothing. A river then rose from 1 m to 7 m, 15 honest gauges reported it, and nobody was warned.
The reverse was possible too: beside two dead stations, 14 liars can move a signed level by up to the tolerance, and that level raised and ended warnings.

**Rule.** A stage is raised by the bracket's low end, and ended by its high end less the hysteresis.

| Option | Result |
|---|---|
| Always go by the bracket | Not built. Relays hold different reports, so their messages would differ in every flood, and no browser could check one |
| Use a bracket as soon as 15 reports are in | Not built. Reports come before their reading, so this is the first option again |
| The signed level if its bound is 100 mm at most, and else the bracket | Not built. Liars could keep a level 50 mm under a stage that the low end has reached |
| **The signed level wherever it gives a stage that the bracket allows, and an unsigned epoch's bracket at its deadline** | Chosen. A healthy reach's messages are signed and the same at every relay. A warning without a signature comes one period after its tick |

The browser cannot check a bracket without the roster and 15 signatures for each reach. So it takes the relay's word, which may add a warning and never lifts one that a checked reading has raised.

## Messages that name all they end

An all clear stood for 90 minutes beside the next flood's warning, and a consumer that missed one `Update` kept the warning before it. Each message now references the unexpired ones that it makes untrue.
A message's name is a hash of its text, so one flood's names now depend on the flood before. A relay that starts therefore derives its messages from the last calm stretch of 90 minutes, and not from the last calm reading.

The exchange of feed entries between relays stays, though each reach now has its own feed. Without it, a consumer that polls only the whole feed would lose floods that it got before.

## The trend

The old trend compared the level with those of one and of five minutes before, by one threshold of 20 mm, in Rust and again in JavaScript. A rise of 20 cm an hour was "Steady", and a rise of 1.1 m an hour after a drop was "Down" for five minutes.
The trend is now the last move of 20 mm within 15 minutes. The relay chooses the earlier reading, and the browser checks it and shows the difference. In the same scenes it says "Up" after 365 s and 70 s.
