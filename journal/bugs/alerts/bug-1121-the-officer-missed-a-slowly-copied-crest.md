# Bug 1121: the duty officer never heard of a crest that was copied slowly

**Found by** an independent test of the clients and connectors.

**How it showed.** A relay needed over 6 s to copy a gap. It posted the crest's public alerts, and not its `notify_only` stage. After an absence of over 90 minutes it posted neither.

**Cause.** The notices had a cursor of their own, which passed unknown epochs for good, and never went back further than 90 minutes.

**Fix.** The feed's walk shows each reading to the notices, and begins at the time up to which they are done. See [One course of stages](../../relays/one-course-of-stages.md).

**Tests.** `a_flood_during_a_long_absence_is_told_however_slowly_it_is_copied`, and `whatever_the_order_of_its_evidence_a_flood_ends_in_the_same_warning_and_the_same_notices`.

**Cost.** With `[notify]`, each reach's file is saved twice an hour. A start after a long absence reads the absence's epochs.
