# Bug 297: flagged gauges pushed the median onto a lie

This fix was [undone](bug-500-flagged-gauges-let-liars-block.md), because it let 14 liars block a reach.

**Found by** a review of the documented limits.

**How it showed.** Seven flagged gauges and two lies moved a level 400 mm from seven honest reports.

**Cause.** With under 22 reports, trimming removes seven from each end whatever their weights, and the weighted median was moved to what was left.

**Fix.** With under 22 reports, a move of over 100 mm misses the epoch, unless the reports prove the new level to be within 100 mm of the honest range.
The review proposed never to move the median there. But two flagged gauges at one end always move it, so 14 dead stations and two mended gauges would then stop a calm reach until the next scorecard.

**Tests.** `flagged_gauges_do_not_help_two_lies_to_move_a_level_far`. Two tests demanded a level of lists that are the mirror image of this one. `seven_liars_are_outvoted_…` now expects a miss with eight flagged gauges, and `no_shape_of_lies_blocks_…` has closer gauges where several are flagged among under 22 reports.

**Cost.** Beside silent liars, two or more sound gauges that are flagged can cost an epoch where honest gauges differ by over 100 mm. Errors of up to 100 mm remain.
