# Disks, restarts and clocks

[The journal's front page](../README.md) says how to read these entries.

## The decisions of 0.4.0

| Entry | About |
|---|---|
| [spare-reports-in-the-journal](spare-reports-in-the-journal.md) | A witness's spare reports in its journal |
| [an-error-is-not-an-absence](an-error-is-not-an-absence.md) | An error is not an absence |

## The decisions of 0.3.0

Read these first, since they replace many of the older rules below. [what-is-left](../testing/what-is-left.md) says which wrong answers they leave, and why.

| Entry | About |
|---|---|
| [every-start-may-be-a-restore](every-start-may-be-a-restore.md) | A witness doubts its log after every start, and guesses nothing |
| [shared-logs](shared-logs.md) | All of a witness's reaches share their syncs |

These entries record the trials of those decisions.

| Entry | About |
|---|---|
| [breaking-the-shared-logs](breaking-the-shared-logs.md) | Power cuts, emptied disks and damage under the shared logs |

## The features around the agreement

| Entry | About |
|---|---|
| [seeing-a-restore](seeing-a-restore.md) | Telling a restore from a restart. The guess [went](every-start-may-be-a-restore.md) |

## Bytes, CPU and scale

| Entry | About | Now |
|---|---|---|
| [copying-history](copying-history.md) | Copying history | Stands |
| [fewer-syncs](fewer-syncs.md) | Fewer syncs, and none on the machine's thread | Stands |
| [one-log-for-many-reaches](one-log-for-many-reaches.md) | One log for many reaches, or files for each | Reversed in [shared-logs](shared-logs.md) |

## Running a fleet on real rivers

| Entry | About | Now |
|---|---|---|
| [backups](backups.md) | Backups | Stands |
| [limiting-history](limiting-history.md) | Limiting history | Stands |

## One change for each family of bugs

| Entry | About | Now |
|---|---|---|
| [a-witness-that-has-forgotten-abstains](a-witness-that-has-forgotten-abstains.md) | Lost disks, and the one question `may_vote` | The marks stand. Abstaining went for [epochs](../agreement/epochs-close-in-order.md), and the log has [a new rule](every-start-may-be-a-restore.md) |
| [jumped-clocks](jumped-clocks.md) | Clocks that have jumped do not vouch for each other | Stands |

## The second design

| Entry | About | Now |
|---|---|---|
| [missed-proofs](missed-proofs.md) | The proofs of missed epochs are kept on disk, as history | Stands |

## Gauges, disks, dams and residents

| Entry | About | Now |
|---|---|---|
| [archive-format](archive-format.md) | An epoch's number is its place on the disk | Stands |
| [saved-state](saved-state.md) | Two logs of fixed size take turns | Stands, though stations no longer save a permit |
