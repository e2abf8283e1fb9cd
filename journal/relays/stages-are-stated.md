# Flood stages are stated for each datum

**Problem.** A relay converted its stages whenever a reach got a new datum or new tables. The rule had been rewritten five times, and on real processes it still gave three wrong answers.

| Scene | Result |
|---|---|
| A still river 300 mm below its stage, and a zero corrected by +500 mm | A false `Extreme` warning at 10 of 12 relays |
| A river 200 mm above its stage, and a zero corrected by -500 mm | Two all clears in the flood, at 6 of 10 relays |
| Tables that are 1 m lower at the stage, ordered in three lists | No warning 450 mm above the stage, in 3 of 3 runs |

The cause is the same in all three: tables do not say whether a gauge was moved or was wrong, nor which gauges counted. The conversion had to guess.

| Option | Result |
|---|---|
| Tie converted stages to a scale, and go by the tables where the readings cannot tell | Not built. It mends these three scenes, and leaves the three known cases with dead or remounted gauges |
| Put the stages in the roster | Not built. Changing a stage would need the authority's offline key |
| A whole list of stages for each datum | Not built. Names and advice would be repeated, and a warning could not tell its own stage on the next datum |
| **One level for each stage and datum, in `residents.toml`** | Chosen. New tables on one datum move no stage |

**What stays of the old rule.** The old release saved the inputs of its conversion, and not the result. So its arithmetic is kept in `relay/src/stages/format9.rs`, runs once at the upgrade, and the result is saved.
A shorter rule that used only the tables would have moved a stage by 200 mm at the upgrade, in the test where ten gauges were dead at the calibration.

**The last stages stay if the file loses them.** The old runbook allowed replacing the stages ahead of a calibration. Without this rule, that edit or a mistyped datum would silence a reach that could be warned a moment before.
