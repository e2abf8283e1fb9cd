# Gauges, calibration and scorecards

[The journal's front page](../README.md) says how to read these entries.

## The decisions of 0.4.0

| Entry | About |
|---|---|
| [a-short-rule-for-loggers](a-short-rule-for-loggers.md) | No short rule tells a logger's headers from its remarks |
| [two-gauge-faults-that-stay](two-gauge-faults-that-stay.md) | Two fixes for gauges that were built and removed |
| [columns-in-doubt](columns-in-doubt.md) | A logger's columns are in doubt after any line that may be a header |
| [real-loggers-and-unchecked-gauges](real-loggers-and-unchecked-gauges.md) | A station doubts an unchecked gauge, and a logger's rows one by one |

## The decisions of 0.3.0

Read these first, since they replace many of the older rules below. [what-is-left](../testing/what-is-left.md) says which wrong answers they leave, and why.

| Entry | About |
|---|---|
| [a-table-is-part-of-its-swap](a-table-is-part-of-its-swap.md) | A newcomer reports from its first epoch |
| [gauges-show-life](gauges-show-life.md) | A gauge must show that it is alive |
| [gauges-are-checked-once](gauges-are-checked-once.md) | A gauge's byte order, and its life across restarts |
| [a-calibration-voids-reports](a-calibration-voids-reports.md) | A dam and a station's record across a calibration that is learned late |
| [testing-warnings-gauges-and-receipts](testing-warnings-gauges-and-receipts.md) | A hidden flood, a silenced trace and receipts for the future |

These entries record the trials of those decisions.

| Entry | About |
|---|---|
| [testing-swaps-stages-and-datums](testing-swaps-stages-and-datums.md) | Calibrated swaps, flood stages and signs of life, on real processes |

## The features around the agreement

| Entry | About |
|---|---|
| [scales](scales.md) | Keeping every level on a known scale. The conversion of stages [went](../relays/stages-are-stated.md) |
| [gauges-that-give-no-sign](gauges-that-give-no-sign.md) | Gauges that give no sign of a fault. Most must now [show life](gauges-show-life.md) |

## Running a fleet on real rivers

| Entry | About | Now |
|---|---|---|
| [calibration-tables](calibration-tables.md) | Calibration tables | Stands, but a newcomer's table is [part of its swap](a-table-is-part-of-its-swap.md) |

## One change for each family of bugs

| Entry | About | Now |
|---|---|---|
| [scoring-by-medians](scoring-by-medians.md) | Medians of differences, and `not judged` | Stands |
| [gauge-values](gauge-values.md) | Values that cannot be levels | Stands |

## Gauges, disks, dams and residents

| Entry | About | Now |
|---|---|---|
| [scoring-gauges](scoring-gauges.md) | Gauges are compared in pairs | Stands |
| [lags-and-liars](lags-and-liars.md) | A lag must follow a law, and the worst pair is allowed for | Stands |
| [late-gauge-answers](late-gauge-answers.md) | After a serial gauge's timeout, an epoch is let pass | Stands |
| [synthetic-traces](synthetic-traces.md) | Synthetic traces have dead sensors only on request | Stands |
