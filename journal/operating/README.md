# Installing, watching and upgrading a fleet

[The journal's front page](../README.md) says how to read these entries.

## The decisions of 0.4.0

| Entry | About |
|---|---|
| [turns-beside-claims](turns-beside-claims.md) | Turns beside claims |
| [closed-reaches](closed-reaches.md) | Closed reaches |

## The decisions of 0.3.0

Read these first, since they replace many of the older rules below. [what-is-left](../testing/what-is-left.md) says which wrong answers they leave, and why.

| Entry | About |
|---|---|
| [warnings-are-typed](warnings-are-typed.md) | Warnings are an enum, and `fleet` asks the relays |
| [updates-without-a-login](updates-without-a-login.md) | Stations take signed releases on trial |

These entries record the trials of those decisions.

| Entry | About |
|---|---|
| [upgrading-to-format-12](upgrading-to-format-12.md) | The upgrade from 0.2.0, in a flood |
| [an-agency-tries-it](an-agency-tries-it.md) | The runbooks for notices, TLS and updates, on real processes |

## The features around the agreement

| Entry | About |
|---|---|
| [monitors-left-as-they-are](monitors-left-as-they-are.md) | Complaints about the monitors that led to no change |

## Running a fleet on real rivers

| Entry | About | Now |
|---|---|---|
| [fleet-health](fleet-health.md) | Seeing who is out, from the witnesses alone | Stands |
| [joining](joining.md) | Joining, and adding a reach to running servers | Stands |
| [arm-packages](arm-packages.md) | ARM packages, and the units under systemd | Stands |
| [changing-the-wire-format](changing-the-wire-format.md) | Changing the wire format without an outage | Stands |
| [runbooks-from-the-package](runbooks-from-the-package.md) | The runbooks, followed by somebody who did not write them | Stands |
| [operators-slips](operators-slips.md) | What that trial changed in the product | Stands |

## One change for each family of bugs

| Entry | About | Now |
|---|---|---|
| [frozen-encodings](frozen-encodings.md) | Golden bytes, and refusing what does not decode | Stands |

## Gauges, disks, dams and residents

| Entry | About | Now |
|---|---|---|
| [process-control](process-control.md) | Which process a pid file names | Stands |
