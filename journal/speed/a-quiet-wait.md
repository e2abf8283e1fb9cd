# A quiet wait

**The problem.** Every honest report that comes by the last call counts, so liars can force the wait for reports in every epoch, and dead stations force it for two. Those epochs were the dearest, and a slow witness made its own epochs dearer still.

**The result.** In two runs a forced wait cost a witness's workers 1.25 and 1.3 healthy epochs, and the steady state after a cut and a witness's death cost 0.9 and 1.0 calm ones. **The three epochs after those faults cost 1.8 and 1.4, so the target of 1.3 is missed.**

## The measurements

Each run was `scripts/bench-overload --reaches 16 --lying-reaches 8 --processes 10 --power-cut`, on loopback and tmpfs, with a temporary probe that counted by kind. Six of the lying reaches could not sign after the cut.
The figures are a witness's for one epoch of a reach. Each column is **one run** on five shared cores without link-time optimisation, so the packets are far surer than the times. The first run's calm had a compiler beside it, which flatters its ratios.

| | Before | Changes 1 to 3 | All |
|---|--:|--:|--:|
| Packets in: honest, calm | 80 | 77 | 78 |
| Lying, calm | 209 | 104 | 104 |
| Honest, the first three epochs after the cut | 269, 293, 144 | 135, 142, 156 | 138, 145, 156 |
| Lying, the same | 355, 253, 266 | 303, 206, 218 | 266, 195, 183 |
| Honest, later | 121 | 124 | 123 |
| Lying, later | 168 | 150 | 114 |
| Workers' ms: honest, calm | 16.8 | 12.2 | 12.3 |
| Lying, calm | 23.1 | 15.7 | 15.4 |
| Honest, mean of the three epochs | 22.1 | 18.2 | 17.9 |
| Lying, the same | 40.6 | 35.7 | 31.2 |
| Honest, later | 15.5 | 15.0 | 11.9 |
| Lying, later | 28.9 | 27.5 | 13.3 |

A second pair ran at the same time on the same cores, beside five busy simulators. Its workers' ms, before and after all changes, were 12.3 and 13.2 in honest calm, and 19.6 and 17.1 in lying calm.
Over all reaches they were 23.6 and 20.7 in the three epochs, and 20.8 and 15.7 later. No run has the lull that is described below.

The faults come in mid-epoch for some reaches, since ticks are staggered, so a wait can spill into the third epoch.

## The changes

| | Change | What it saves a witness in an epoch |
|--:|---|---|
| 1 | A station says that it has waited only when asked. Sixteen timely reports already prove the wait | Up to 60 packets |
| 2 | A promise may name a time after the last call, or be put off to it. A proposal that follows the last call at once waits for the last precommit, so its permit is unanimous | 19 of 31 echoes among liars, with their copies, and the question in a wait's second epoch |
| 3 | A station's knocks count from Δ before the last call | 33 knocks among liars, and 55 after a cut |
| 4 | A witness searches for no epoch that it is signing, and sleeps through others' rounds while that is the only gap | With 5, 11 of a stuck reach's 20 wakes, and half of its QUIC packets |
| 5 | A station puts its question for the time off by 2Δ, since a missed epoch's proof answers it | Ten signed words and ten proofs in a stuck reach |
| 6 | Witnesses off duty pause between attempts while stations are missing or slow | In the simulator, 3 attempts at most where each made 25. On real processes 144 calls became 112, but some come in the next two epochs |
| 7 | A station knocks only if it saw the last epoch signed | 45 knocks in each of two epochs of a stuck reach |
| 8 | Reports that follow a proposal after the last call are checked together | About 0.2 ms, which one run cannot show for certain |
| 9 | A slow answer lengthens the wait before a copy ([bug 1721](../bugs/links/bug-1721-copies-for-a-slow-witness.md)) | See below |
| 10 | Bids end with the proposal, and equal first bids get 4Δ more before a second turn | All later turns, while votes take up to 700 ms a hop |
| 11 | A witness knocks slowly at a dead one after six knocks, not twenty | About 12 knocks in all, each with its turn |

For change 9, all witnesses of six reaches were stopped for 470 ms in each period, which met about one reach's tick. In one run each, the mean of repeated packets was 7.1 before and under 0.5 after, from the third slow epoch on. In the first it was 16 and 18.
**A saturated witness was not measured,** so the 2.3 calm epochs that one of its epochs cost have no new figure.

## What it costs

These are single runs from seed 1000 on `field` links, with the rows of `scripts/bench-on-time`, of 300 epochs or 150 for the healthy one. No epoch was late or out of range in either build. So few cannot show a rate of late epochs.

| Row | p50, p90 and p99 ms before | After | A station's KB before | After |
|---|---|---|--:|--:|
| `healthy-field` | 322, 400, 1,566 | 318, 400, 1,463 | 6.2 | 6.2 |
| `patient` | 2,107, 3,002, 3,883 | 2,105, 3,002, 3,884 | 9.6 | 8.0 |
| `worst` | 2,108, 3,002, 3,850 | 2,107, 3,002, 3,855 | 10.0 | 8.3 |
| `dead-witness` | 2,237, 3,256, 3,952 | The same | 8.6 | 7.9 |
| `last-witness` | 2,260, 3,266, 3,983 | 2,255, 3,272, 3,952 | 10.9 | 9.6 |
| `one-in-seven` | 2,113, 2,292, 3,401 | 2,107, 2,285, 3,091 | 8.7 | 6.6 |
| `bursts` | 2,225, 3,002, 3,850 | 2,211, 3,002, 3,854 | 10.6 | 8.6 |

The simulator has neither the knocks nor change 9. By the rules, three things are slower:

- If the sixteenth radio stalls past the last call, its word takes a round trip more, since the question waits in the same stall.
- A station whose address changes during the wait is out of reach until 2,175 ms if it has made a promise, and otherwise until 2,325 ms.
- A witness that reads its reports late during a wait asks the stations, which costs it more packets than their words did. At first it asked while it was still reading, and on a fiftieth of a processor 9 epochs of 12 were late where the test allows 3. So a witness with under eight timely reports now waits for a lull of Δ. That scene is chaotic: five seeds gave 7 late epochs in all with the changes switched off, 11 with the early question, and 2 with the lull. A lull for every witness also gave 2, but liars could have drawn it out, and one that ended Δ before the last call gave 10.

## Why a promise may be put off

The model in `crates/protocol/tests/unanimous_model.rs` finds no second reading with it. It finds one if the witness goes on trusting the early time, and one if a witness that already holds the proposal takes the word as anything but a question.
The wait itself ends on the same evidence as before, so no report is left out that counted.

## Built and removed: probing the stand-ins

Commit "Probe the stand-ins where signers are missing" had a coordinator first call the signers who were not among its last winners, from the third attempt on, while two holders were absent.
In the simulator an honest station of a stuck reach gave 10 shares in three epochs, not 91. In one real run a witness's calls in those epochs were 97, 16 and 16, against 112, 34 and 44, and its workers' mean time was 26 ms against 31.
The three epochs still cost 1.7 calm ones over all reaches.

It made 4 epochs of 12 late on a fiftieth of a processor, where the test allows 3 and the build without it passes. Three narrower triggers gave 4 too: an absent last winner, a fourth attempt, and three quick attempts.
The likely cause is that a slow witness takes late offers for absent ones, which was not confirmed. Beside two abstaining liars on `field` links, no epoch of 750 was late, but the slowest of one row rose from 3,528 to 4,191 ms.

## Not built

| Option | Why not |
|---|---|
| Skip the wait for a level that the reports prove exact | Gauges differ by millimetres, so two missing reports can nearly always move the median, and liars choose their own |
| Always promise the last time | Four witnesses would send every station the signature in each calm epoch |
| Say that it has waited unless the report was acknowledged in time | It saves the question's round trip, but the protocol would need the transport's acknowledgements |
| Always pace the witnesses off duty | They learn who spoils from their failed attempts. Liars with clean records would get two slow epochs in place of one |
| Echo once on a near path | An echo is never resent, and uniqueness rests on it |
| Only the first signers echo | Each spoiled attempt could cost a further Δ |

**Wrong guesses.** The messages that were removed were cheap: half of the packets were about a tenth of the time. A profile of stuck reaches was flat, and their cost followed the number of wakes.
The first rule for a slow answer counted only the time since the latest copy. That missed a witness whose answer came just after a copy, and the test showed it.

## What is left

- **A stuck reach's first epochs** cost 2.0 of its calm ones. Each witness on duty lets every liar spoil an attempt, and checks the shares of each.
- **An honest reach's first epochs** cost 1.45. They have 27 echoes with their copies, 20 copies for the dead, the stations' changed health, and twice the turns.
- **Slow honest stations earn strikes as liars do,** so a lying reach may need many attempts for some epochs after a slow spell. That is reasoned, and was not measured.
