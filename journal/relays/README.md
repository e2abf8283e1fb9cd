# Relays, alerts and the evidence behind a reading

[The journal's front page](../README.md) says how to read these entries.

## The decisions of 0.4.0

| Entry | About |
|---|---|
| [messages-that-no-relay-can-end](messages-that-no-relay-can-end.md) | Three faults of the feed that stay |
| [the-date-of-an-edit](the-date-of-an-edit.md) | The feed and the notices share the date of an edit, and the end of a warning |
| [settings-in-force](settings-in-force.md) | Each epoch is judged by the settings of its time |
| [proofs-of-a-datum](proofs-of-a-datum.md) | Proofs of a datum |
| [reports-outlast-their-keepers](reports-outlast-their-keepers.md) | Reports outlast their keepers |
| [one-lookup-for-each-name](one-lookup-for-each-name.md) | One shared lookup for each name |
| [one-course-of-stages](one-course-of-stages.md) | One course of stages, derived again when evidence comes late |

## The decisions of 0.3.0

Read these first, since they replace many of the older rules below. [what-is-left](../testing/what-is-left.md) says which wrong answers they leave, and why.

| Entry | About |
|---|---|
| [stages-are-stated](stages-are-stated.md) | Flood stages are stated for each datum, and never converted |
| [warnings-from-the-bracket](warnings-from-the-bracket.md) | Residents are warned while nothing is signed |
| [a-cut-off-stations-record](a-cut-off-stations-record.md) | A station keeps the crest of an outage |
| [receipts-for-reports](receipts-for-reports.md) | A witness deletes reports only on its relays' receipts |
| [levels-without-reports](levels-without-reports.md) | What a relay warns of when it lacks a level's reports |
| [readings-before-their-rosters](readings-before-their-rosters.md) | Readings that overtook their datum, reports or voucher |
| [notices-to-the-agency](notices-to-the-agency.md) | Alerts and silences are posted to the agency's system |

## The features around the agreement

| Entry | About |
|---|---|
| [answers-that-stay-open](answers-that-stay-open.md) | Faults of relays and dams that stay open |

## Bytes, CPU and scale

| Entry | About | Now |
|---|---|---|
| [checking-a-year](checking-a-year.md) | Checking a year of readings | Stands |
| [crowds-apart-from-dams](crowds-apart-from-dams.md) | Keeping crowds apart from dams | Stands |

## Running a fleet on real rivers

| Entry | About | Now |
|---|---|---|
| [evidence](evidence.md) | Reports travel ahead of their reading | Stands |
| [the-python-client](the-python-client.md) | The Python client | Stands |
| [drawing-the-river](drawing-the-river.md) | Drawing the basin as a river | Stands |

## One change for each family of bugs

| Entry | About | Now |
|---|---|---|
| [asking-about-the-present](asking-about-the-present.md) | A server asks the witnesses about the present | Stands |
| [alerts-expire](alerts-expire.md) | Alerts expire and are renewed | Stands, with [more references](warnings-from-the-bracket.md) |

## The second design

| Entry | About | Now |
|---|---|---|
| [relay-trust](relay-trust.md) | A relay takes only what proves itself | Stands |
| [true-answers](true-answers.md) | What a leaver, `audit` and `retire` may claim | Stands |

## Gauges, disks, dams and residents

| Entry | About | Now |
|---|---|---|
| [residents-page](residents-page.md) | The page checks every number that it shows | Stands |
| [crowds](crowds.md) | HTTP is paced, and shared out by origin | Stands; the figures are the first design's |
