# Bug 1129: the page said "Down" of a rising river

**Found by** an independent test of the web pages.

**How it showed.** A rise of 20 cm an hour with ripples of 15 mm was "Down" in 18 of 57 looks. A rise of 6 cm an hour was "Steady".

**Cause.** The trend compared single readings, and called anything under 20 mm in 15 minutes steady.

**Fix.** It fits a line, which must move by twice the height of any series of ripples. Otherwise the slope of all 15 minutes decides, and the browser keeps to the pair of readings that the relay chose.

**Tests.** `a_rippling_river_is_never_given_the_wrong_way_nor_called_steady_while_it_moves`, `the_recorded_floods_are_never_given_the_wrong_way`.

**Cost.** Ripples that are slower than a minute are known only after two of them, and can mislead until then.
