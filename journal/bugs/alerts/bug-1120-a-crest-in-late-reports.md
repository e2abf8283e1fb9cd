# Bug 1120: a relay never warned of a crest that only late reports proved

**Found by** an independent test of the clients and connectors.

**How it showed.** Half of the stations were dead, and a relay was away during a crest. It copied the crest's reports and was healthy, but its feed stayed empty while the other relay's warning stood.

**Cause.** The feed took a missed epoch without reports for silence, and looked again only when an outcome came.

**Fix.** The archive lists the epochs that gain evidence, and the course is derived again from the earliest that proves something new. See [One course of stages](../../relays/one-course-of-stages.md).

**Tests.** `a_crest_that_only_late_reports_prove_is_warned_of_and_told`, and `whatever_the_order_of_its_evidence_a_flood_ends_in_the_same_warning_and_the_same_notices`.

**Cost.** About 12 kB for each reach, and one more look at each epoch that gains a report after it was judged.
