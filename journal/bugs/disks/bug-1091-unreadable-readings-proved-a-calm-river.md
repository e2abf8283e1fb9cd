# Bug 1091: unreadable readings proved that the river was calm

**Found by** reading the code for failed reads.

**How it showed.** A relay that could not read a file of outcomes deleted the reports of a flood in it.

**Cause.** The index said that no outcome was lacking, and the failed read showed no high level.

**Fix.** A file is calm only if everything near it was read.

**Tests.** `readings_that_cannot_be_read_do_not_prove_that_the_river_was_calm`.

**Cost.** None.
