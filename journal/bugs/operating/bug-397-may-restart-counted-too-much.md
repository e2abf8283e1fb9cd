# Bug 397: `may-restart` counted witnesses that could not work together

**Found by** an independent test of the operator's tools.

**How it showed.** With the link between w1 and w3 down, or the disk of w1 hung, w2 was let go, and every epoch was missed. A witness was also let go at a margin of 0.

**Cause.** Witnesses were judged one by one, and the age of the reports by the jury's verdict, which leaves the worst out.

**Fix.** Those that stay must all hear each other, each by a report of its own from after the question. `fleet` counts likewise. The margin holds for a witness too.

**Tests.** In `fleet/tests.rs`: `two_witnesses_without_a_link_…`, `a_report_from_before_the_question_…` and `a_witness_is_not_restarted_at_a_thin_margin`.

**Cost.** Beside a stuck witness the answer takes three epochs.
