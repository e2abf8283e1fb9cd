# Bug 2820: a bad row in a radar's flash flood voids the rest of the file

**Found by** an independent test of the fix of bug 2465, which caused it.

**How it shows.** Under `seconds,level_mm,distance_mm,status`, a logger writes the dated rows `300,2700,ok`, `ERR,ERR,no echo` and `2620,380,ok`. The station reports nothing from then on, though every later row is sound.
Before "Let no row clear a line that moves a logger's level, and record why the rewrite was undone", it read them all. It still does with `NAN` for `ERR`, or with `2200,800,ok` as the first row after the fault.

It takes a fivefold change across the bad rows, to within 100 mm of the old distance. traces.md states that rule, but the known issues do not list this cost.

**Cause.** `Doubt::check` voids the rows below a dated line of words if the level has changed places with another number. A level and a distance have a fixed sum, so they do that whenever the river passes from one height to its mirror.

**Fix to try.** Take a dated line for a header only if its words differ from each other. `ERR,ERR` names no two columns.

**Test.** None. It showed in two runs of two with `basin gauge`.

**Open.** The fix of 2465 stays, since that bug gave a wrong level and this one gives none.
