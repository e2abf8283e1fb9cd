# Dams

[The journal's front page](../README.md) says how to read these entries.

## The decisions of 0.4.0

| Entry | About |
|---|---|
| [asking-at-each-poll](asking-at-each-poll.md) | Asking the witnesses at each poll |

## The decisions of 0.3.0

Read these first, since they replace many of the older rules below. [what-is-left](../testing/what-is-left.md) says which wrong answers they leave, and why.

| Entry | About |
|---|---|
| [dams-act-on-the-bracket](dams-act-on-the-bracket.md) | A gate is given only what 15 reports prove |
| [the-stations-answer-a-challenge](the-stations-answer-a-challenge.md) | The group key tells a starting dam the time and the roster |
| [a-roster-endorsed-by-the-last](a-roster-endorsed-by-the-last.md) | A dam follows a roster that has no voucher yet |
| [a-bracket-with-the-last-few](a-bracket-with-the-last-few.md) | A first way to do that: built, and removed |

These entries record the trials of those decisions.

| Entry | About |
|---|---|
| [gates-in-a-flood](gates-in-a-flood.md) | What dams and relays said in a recorded flood beside 14 liars |
| [testing-the-challenge](testing-the-challenge.md) | A dam's start under faults and crowds, and `fleet` |

## One change for each family of bugs

| Entry | About | Now |
|---|---|---|
| [dam-time-from-the-witnesses](dam-time-from-the-witnesses.md) | A dam takes its time from the witnesses | Stands, with [a challenge](the-stations-answer-a-challenge.md) |

## Gauges, disks, dams and residents

| Entry | About | Now |
|---|---|---|
| [dam-acceptance](dam-acceptance.md) | A dam believes a signature and its own clock | Replaced: a dam also needs [the reports](dams-act-on-the-bracket.md) and [the witnesses' time](dam-time-from-the-witnesses.md) |
| [dam-modbus-server](dam-modbus-server.md) | The dam frames its own Modbus answers | Stands |
