# Bug 52: the worst liars cost epochs on radios that stall (open)

**Found by** the reviews of the last release.

**How it shows.** `basin-sim measure --links field --liars 14 --lie worst --lying-witness --reaches 24 --epochs 40` misses 3 of 960 epochs on 6cf2866, and 6 with the wait of [bug 7](bug-07-late-reports.md).
So few do not say whether the wait is the reason. With 14 `silent` liars none is missed.

**Cause,** by reading. With 14 liars every step needs all 16 honest stations. The lying leader forces the second view and then wastes its turn to coordinate, so an epoch takes 2.3 s in place of 0.85.
A `field` radio stalls for up to 2 s, once in 100 s. Two such stalls in a row, of any of the 16, then reach the deadline.

**No fix was tried.** All witnesses could coordinate at once after a second view, which would save up to 3Δ. That would make it rarer, and not end it.

**Test.** `s2_the_worst_liars_cost_no_epoch_on_radios_that_stall` in `waiting.rs`, expected to fail. It scripts two such stalls, which silent liars alone come through.
