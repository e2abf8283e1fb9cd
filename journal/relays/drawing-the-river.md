# Drawing the basin as a river

**The problem.** With 32 reaches the first page was a grid of tiles named `r09`. Nothing showed which reach lay upstream, so nobody could see a flood coming.

**Options.**

| Option | Why not |
|---|---|
| A map | It needs positions and tiles, and a page must stay under 150 KB |
| A profile from left to right | A phone gives each of 32 reaches 10 px, which holds no name |
| Levels on one scale | Reaches have different datums: 489 m would stand beside 2 m |
| **Rows from source to mouth, with the level as the river's width** | Chosen. Each reach is measured by its own stages, and keeps its name and its marks |

Only the last was built.

**What looking at it changed.** In Chromium with 20 reaches, 11 of them in flood, the warnings pushed the river 2,000 px down on a phone and 1,750 px on a desktop.
So a desktop has the river in a column of its own, and a phone shows it first once there are three warnings. With one or two, the advice still comes first.

**The synthetic river** gave each reach floods of its own, so none could be seen to travel. All reaches now share the first one's waves, each 60 s later than the reach above.
At 120 s the demo's fifth reach could lie flat for eight minutes.

`river` and `usual_mm` are left out of the digest of an alert's settings. Otherwise editing them in a flood would give every warning again.
