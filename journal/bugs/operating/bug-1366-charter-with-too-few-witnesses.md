# Bug 1366: a new reach could be chartered with too few witnesses

**Found by** a review of the known issues.

**How it showed.** `basin charter` signed for one to four witnesses with only a note. With three or fewer, one liar can have two readings signed. With four, a liar that hides a reading, beside a witness that has lost its lock, leaves that epoch undecided.

**Cause.** The note was left from the time when four was the default.

**Fix.** `basin charter` refuses fewer than five. Reaches that have four go on, and pass `fleet --check`, so the fault with four remains for them. `basin init` stays free, for trials.

**Tests.** `a_new_charter_needs_five_witnesses`. The tests that chartered with fewer now use five.

**Cost.** A basin with four witnesses needs a fifth machine before it adds a reach.
