# Bug 880: Python's stepped history left out a flood

**Found by** an independent test of the clients and connectors.

**How it showed.** A relay was cut off, and a step began with a missed epoch. `history(step=)` gave no row for that step and no error, though 6,500 mm was signed in it.

**Cause.** A relay marks only a step's first unknown epoch. The client had that one proved missed, and never asked about the rest.

**Fix.** Such a row puts every epoch in doubt up to the step's first reading, or its end. A row for each unknown epoch was rejected: an emptied relay would send millions. The CSV without `unknown=yes` and EDR refuse such a span already.

**Tests.** `test_a_steps_first_unknown_epoch_stands_for_the_rest`.

**Cost.** More proofs are asked for, while a source has gaps.
