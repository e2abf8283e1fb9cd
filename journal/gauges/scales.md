# Keeping every level on a known scale

A calibration can move a reach's levels by hundreds of metres in one epoch, and the signed text of a reading cannot change to say so. Bugs 200, 201, 207 and 208 all came of that.
The options below were weighed by reasoning. Only the chosen ones were built, but for the two failures named.

## What names a scale

The datum's name misses new tables under one datum. The roster's generation changes at every swap, and would put out stations that have merely missed a swap.
So a scale is the date of the last calibration that changed what any station reports. A reach that has had none signs the texts that it always did.

The first encoding gave every report one more byte. `k2_pleading_liars_make_no_epoch_late_on_shared_processors` then had four late epochs, though it calibrates nothing, so that test has no slack.
The scale is now packed with the level. That leaves an uncalibrated report's bytes as they were, and reads the reports that data format 7 saved. It does not mend that lateness.

## A calibration that is settled late

| Option | Why not |
|---|---|
| A witness that has locked the calibration votes for no old level | The others may not have locked it. They would have to refuse the record once they had voted for a level, and then one lock beside one dead witness stops the log |
| A witness saves its prevote of the calibration | Sound, but it is one more thing that a disk must not lose |
| **The record before is the notice** | Chosen. Every witness that can prevote the calibration holds that record, so nothing new is saved |

The first version forgot that a list can lapse with no record to say so: bug 212.

## How a dam or a relay knows a reading's scale

| Option | Why not |
|---|---|
| Ask the witnesses after every reading | Exact, but each level waits for a round trip, and none is good while no witness answers |
| Miss one epoch at each change of datum, and ask only after a gap | Exact, but a healthy reach would miss an epoch |
| Believe the source's word | One lying source could pass off 3 m for 103 |
| **Ask unless reports, or the last level, put it within 100 mm** | Chosen. It costs nothing on a usual day |

A change of datum that moved the level by 100 mm or less still passed, until [bug 530](../bugs/dams/bug-530-small-change-of-datum.md) took the last level out of that rule.
A relay that no quorum answers goes by the servers that it can reach, since it must still warn of a flood.
