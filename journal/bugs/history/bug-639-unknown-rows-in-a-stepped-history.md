# Bug 639: a stepped history had rows that were no readings

**Found by** a reading of the API's contract beside an earlier fix.

**How it showed.** `history.csv?step=` promises "the first signed reading of each S seconds". Where the relay lacked epochs it gave an `unknown` row, and a reading that might not be the first.

**Cause.** The rows were added so that a gap would not pass for a missed step.

**Fix.** The answer has only signed rows, or is a 503 if an epoch that is lacking may have some step's first reading. Gaps after that reading do not matter. `unknown=yes` gives the marked rows, which the Python client pools. An epoch that a page leaves undecided refuses nothing, or its span would be refused for good.

**Tests.** `a_stepped_history_has_just_the_first_reading_of_each_step_or_is_refused`.
