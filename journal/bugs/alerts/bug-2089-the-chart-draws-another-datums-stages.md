# Bug 2089: the hydrograph draws another datum's stages against the level

**Found by** an independent test of the web pages.

**How it showed.** A reach gets a datum for which the relay has no stages. The page says that level and stages cannot be compared, and its table says "not known". The chart still draws the old stages and the usual range, so a calm river stands above the line of the major flood. That breaks N43.

**Cause.** `hydrograph` in `hydrograph.js` draws `info.stages` and `info.usual_mm` without asking `isOnDatum`.

**Fix.** Both are left out, and out of the axis's range, unless the newest point is on their datum.

**Test.** `test_the_chart_draws_no_stages_of_another_datum`.
