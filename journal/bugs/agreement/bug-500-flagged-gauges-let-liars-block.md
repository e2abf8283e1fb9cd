# Bug 500: the fix of bug 297 let 14 liars block a reach

**Found by** a check of the tests that changed with that fix.

**How it showed.** In the simulator, two of six honest gauges read 300 mm above the rest. The four liars sided with the rest until those two were flagged, and then fell silent.
Once two more honest gauges rose, the epoch was missed, though all were within the tolerance. A new scorecard needs signed epochs, so the flags stay for as long as the misses do.

**Cause.** [Bug 297](bug-297-flagged-gauges-help-lies.md) missed an epoch whenever trimming moved the weighted median by over 100 mm among under 22 reports. It took a flag for proof of a fault.

**Fix.** That rule is gone, because no rule keeps both promises. Take 16 reports, of which nine are low, seven of those flagged, and seven are high. Three runs have the same bytes:

| Who is faulty | What is owed |
|---|---|
| The 14 that are silent | A reading |
| Those, and the seven high ones | A low reading or none, since seven liars are outvoted on any network |
| The silent, and the nine low ones | A high reading or none |

The first is within the bounds, so there must be a reading, and it is wrong in one of the others. Basin signs the low one. Nine unflagged liars get the same from those 16 reports ([bug 59](bug-59-as-many-lies-as-truths.md)).

Two other rules were weighed and not built. To sign the high level would only move the error to the second run, and each station would need the epoch's scorecard to check a permit of any age.
To keep the miss where the flag is `equivocating` would be safe, but would stop only liars who choose to be caught.

**Tests.** `a3_liars_that_get_sound_gauges_flagged_and_then_fall_silent_block_no_epoch`, `eight_flagged_gauges_among_sixteen_honest_ones_let_no_lies_block_them`.
`known_issue_flagged_gauges_do_not_help_lies_to_move_a_reading` compares the three runs' fingerprints. It replaces `flagged_gauges_do_not_help_two_lies_to_move_a_level_far`, which demanded the miss. `seven_liars_are_outvoted_…` again demands a level beside eight flagged gauges.

**Cost.** Bug 297 is open again: with 23 faults, a level can be off by up to the tolerance. The older rule that flagged gauges never choose the level alone stays, since the contract has it. So nine sound gauges that are flagged still cause a miss beside 14 silent liars.
