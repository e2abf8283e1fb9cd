# Testing parking on real processes

The question was whether witnesses with room park reaches, whether a flood can stay hidden, and whether a parked reach loses anything. Most figures are from one run, on a crowded machine.

## Parking without need

The basin had 12 reaches of three stations and five idle witnesses, at a period of 2 s. The counts are readings lost in about 18 epochs, from the third epoch after the fault.

| Fault | The last release | Parking, at first | Now |
|---|--:|--:|--:|
| Two witnesses' disks stall for four periods | 0 | 92, and 142 on a shared core | 0 |
| Their syncs take 12% of a period, and two reaches are dark | 0 | 105 | 0 |
| The links between witnesses lose 30%, and two reaches are dark | 0 | 22 | 0 |
| Those links are cut for three periods | 0 | 0, and 63 on a shared core | 0 |
| Two witnesses' disks take one sync at a time, at 60 ms each | 112 | 145 | 157 |

There were three causes. Places came back by only 2 to 8% a review, dark reaches counted as late, and a review with too few samples read no delay, so a vain parking never ended.
A stall cannot be told from a full disk while it lasts. So a witness tries all reaches once the served ones are on time. Repeated trials would cost a flood epochs each time, so after a failed one only a deep cut leads to another.

That alone lost nothing in one run of the first two rows, and 24 and 66 readings in the next. So a commit of over a period now counts as a stall, and a link or a disk parks nothing until most epochs are late. Two more runs of each lost nothing.

The last row, which was run before that change, is a true overload, in which all three collapse. Parking does worse there than shedding did, and the cause was not found.

With 80 reaches, a pause of all witnesses for 1.3 periods parked half of the reaches, and the last came back six epochs later. A witness whose CPU has been enough now catches up first, and parked nothing in four runs.

## Overload

At twice the capacity, cuts went on while the first backlog emptied, down to 8 places where about 30 fitted. Places now grow by the CPU that is left, but the cuts still go too deep.
At five times, one review that blamed the link ended the parking as vain. Only the link's and the disk's own reviews now count towards that.
A fixed limit of 28 places gave no more than the witnesses' own rule, so a better rule would gain little after the first epochs. What is left is the cost of parked reaches and their turns.

## Floods

Six reaches shared two places. A flood that began in a parked reach was served from its second or third epoch, and the warning was out within ten.
After a calibration it lost 26 of 52 epochs, because its base was reset. It now loses none.
After a restart of all witnesses and its stations it got only its turns. Stations forget their base, and the few old epochs that a witness reads had no reading. That stays open.

## What held

- Parked epochs became `missed` at the next turn, at witnesses, stations and the relay. A page covered them.
- A station and a witness were emptied while parked, and were healthy within 30 s. A swap in a parked reach took 20 periods.
- One reach of flooding liars and two of patient ones, among eight, cost no epoch in ten.
- `/metrics` is plain for a client that does not accept gzip.

Just after a rolling restart, `basin status` told the operator to start witnesses that had only parked the reach.
