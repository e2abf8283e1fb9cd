# Bug 1856: a lying witness kept a relay's bracket wide

**Found by** an independent test among liars.

**How it showed.** The relay had 14 lies and two honest reports of an epoch from one witness, and never asked the honest witnesses for the rest.

**Cause.** Sixteen reports are no gap. Only a note in memory showed that one source had filled it, and neither a stream nor a restart left that note.

**Fix.** An epoch is a gap while it lacks a seat's report and its bracket is wider than 100 mm. So each source is asked once for it, also in a steep flood beside a dead station.

**Test.** `a_bracket_that_a_lying_witness_has_left_wide_is_narrowed_by_an_honest_one`.
