# Suspects first

## The problem

Among 14 `patient` liars every honest station is needed, and on `field` links one of the 16 often stalls. The coordinator then tried each liar in turn, and each try cost 15 honest stations a call and a share. A doubling wait between the tries slowed that down, but it had to end 15Δ before the deadline, and liars who force the wait for reports put the signing close to that moment.

## The options

| Option | Result |
|---|---|
| The doubling wait (before) | 4.87 calls and 10,702 bytes for a station in an epoch |
| **Call the suspects alone, and the rest once they have answered well** | 2.32 calls and 8,826 bytes |
| Never call a suspect | A station that had one bad hour could never stand in for a stalled one, and a reach with exactly 16 left would stop |

The figures are from `basin-sim measure --links field --liars 14 --lie patient --reaches 2 --epochs 150 --warm-up 20`, with five witnesses and no other change. The times did not move at all: p50 2,233 ms and p99 3,984 ms in both runs. This change saves bytes, and makes no epoch among known liars quicker.

## What the first draft got wrong

- **It made the slowest timely epoch late.** An answered probe costs a round trip, and that epoch ends at 4,955 ms. So a witness on duty now begins no probe in the last 16Δ. If the signing begins with under 14Δ left, as after the overtime, nothing is promised beyond one attempt, and probes go on.
- **It let the first attempt be a probe.** Beside 14 dead stations with clean records, one honest station with a heavy strike would then have cost every epoch a round trip until it had lived the strike down.
- **It followed up a probe with a bad share in it,** if that share had been examined before the probe's other suspect answered.

## What it does not do

Probes end at the deadline. When they went on, a silent station that was never called was not invited again, and so was not sent an old permit.

Liars with clean records are not suspects. They can spoil 14 attempts in a row, once, and after the overtime that epoch is late. A dry run during the overtime would not find them, since they can behave in it.
