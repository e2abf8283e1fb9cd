# A witness's word speaks for one step

**The problem.** A witness says that it is ready once an epoch, and that one word served every removal and move that was in turn.
Among seven witnesses, the removal of a dead one passed the check, and a living one then moved on the same words, beside a wrong clock.

| Option | Result |
|---|---|
| The word needs every step to pass | A move that cannot pass would hold up the removal that mends the quorum |
| The word lists the witnesses that it can spare | Words are stored in records, so it needs a second encoding |
| The steps take turns, by the word's epoch | Chosen. No format changes. A step waits three epochs for each earlier removal or move that cannot pass. Turns of one epoch, by its number alone, let a later move overtake an earlier one |
