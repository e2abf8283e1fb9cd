# One honest station that hears everything late

**The problem.** Behind the cellular proxy, real processes among 14 `mixed` liars missed 6 of 612 epochs, old code and new alike.
The simulator missed none of 3,480, and earlier runs on separate machines none either. I took it for a busy machine. But the liars'
draw can be worked out afterwards, and each of the three misses that I could trace came one or two epochs after a `flood`.

In a flood the gang sends one victim 14 messages of 256 KiB. Over the transport's simulated links those hold its downlink for 6.5 s, into
the next epoch, and a report to it takes 700 ms at first and then 150. If the liars then withhold their help, the victim is a 15th fault.
It refuses every relay of the slow agreement as late, decides another level or none, and the other 15 are one short.
The simulator has no downlinks, so it never showed this.

**Options.**

| Option | Result |
|---|---|
| Let the bulk window shrink to two packets on delay, not eight | Among 14 senders the report's 150 ms became 105 to 140, for 9 s and not 6.5. Among 29 it was 380 and became 190. But a real liar ignores congestion control, and smaller windows may slow a ceremony. Not kept |
| Carry no message over 64 KiB | It would quieten our liar, and a real one would send four. Not built |
| **Let the straggler follow the others** (chosen) | Below |

A station now takes a late warrant once 15 stations have sent it. And if its reports came late, it waits as much longer for the
flood's last relay, up to 4Δ. Neither can happen to a station on a timely network, so no argument for the promises changes.

Simulated cellular links and 14 liars; epochs on time of 12, with the straggler leading in half of them:

| It is late by, ms | 130 | 160 | 200 | 300 | 400 | 600 |
|---|--:|--:|--:|--:|--:|--:|
| `silent`, before | 12 | 12 | 6 | 0 | 0 | 0 |
| `silent`, after | 12 | 12 | 12 | 12 | 12 | 12 |
| `equivocate`, before | 12 | 12 | 11 | 11 | 7 | 0 |
| `equivocate`, after | 12 | 12 | 12 | 12 | 12 | 12 |
| `late-reveal`, before | 12 | 6 | 5 | 3 | 3 | 3 |
| `late-reveal`, the first rule alone | 12 | 10 | 5 | 3 | 3 | 3 |
| `late-reveal`, after | 12 | 12 | 12 | 12 | 12 | 11 |

**With real processes the gain was not shown.** Eight reaches at once behind the proxy missed 3 of 448 epochs, each right after a flood.
That is too close to 6 of 612 to tell. In six of the eight the slowest epoch took 3.7 to 3.9 s, where it had taken about 3.3.
[Measuring the downlinks](downlinks.md) later gave the likely reason: a flood has two victims.

**It stays.** The wait is set off only where reports come late. Now that floods are held back, three reaches led by `mixed` liars had 38 slow epochs,
and the slowest took 3.38 s. The rule still serves a station that is late for any other reason.

**What is left.** Liars can fill a downlink only after the reports, and then no wait is set off. A straggler also gives strikes to the honest signers of a full chain.
