# Bug 1048: EDR answered a position with a closed reach

**Found by** an independent test of use in the field.

**How it showed.** A pilot reach had been replaced at the same bridge. A query by position got no levels, or old ones, and `locations` gave the pilot no end.

**Cause.** The nearest reach was chosen whatever the span.

**Fix.** The choice is among the near reaches that ran in the span, and the later one wins a tie. `locations` and the collection's extent give the end.

**Tests.** `o16_a_position_is_answered_by_the_reach_that_ran_there_at_the_time`.

**Cost.** A span from before the nearest reach began may be answered by another within 50 km. The answer's `id` names it.
