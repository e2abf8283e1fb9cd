# A hundred thousand stations

**The question.** What stops five witnesses of 8 cores from founding and serving 1,000 reaches of 30 stations, now that they park, and what does a reach cost them over a real network?
And if they hold, do four such groups serve 100,000 stations?

One machine cannot answer it. The five witnesses alone need more than its 32 cores, and on loopback a packet costs almost nothing and is never lost.

**The answer is not yet.** They found 1,000 reaches in under five minutes and serve them in calm, with nothing to spare. Every run lost epochs after a power cut and a witness's death, so 100,000 stations were not tried. [Later runs](where-the-time-goes.md) had that many.

## The machines

A group had 16 virtual EPYC machines of 8 cores, 2 to 3 ms apart, with ext4 on a loop device and an MTU of 1,500: five witnesses, a relay and ten for the stations. Each of those ten ran eight `basin-load` processes.
Half of the reaches had 14 `patient` liars, and one in fifty was in flood. The power cut took one machine of stations, and so three stations of every reach. That leaves about nine in ten of the lying reaches unable to sign.

The machines' network is a tunnel that takes about 1.3 of a witness's cores. **From the third run on, other tenants took up to four of a witness's eight cores.** Two groups ran at once then, which may have added to that.
Every row is one run. The first three used builds without link-time optimisation.

## The runs

| Run | Build | Reaches | All keys | Calm | After the cut and the witness's death |
|--:|---|--:|--:|---|---|
| 1 | `fa35ccc4` | 1,000 | 222 s | 13,000 of 13,000 on time. Honest p50 104 ms. A witness 17.5 ms, 125 packets out and 184 in. The relay 10 ms | 15% on time within four epochs of the cut. About none once the witness was dead, and no recovery in 90 s |
| 2 | `6cedab38` | 1,000 | 272 s | 18 epochs all on time, then a fall to 26% with no fault. Honest p50 about 300 ms. The relay 6 ms | Honest reaches climbed from 40% to 96% on time in 100 s. Those in flood had 99% |
| 3 | That, with a shorter gap between syncs | 1,000 | 800 in 300 s | Given up, because of the other tenants | |
| 4 | `e792c806` | 600 | 236 s | 23 epochs all on time | One witness had only half its cores, and parked. Honest reaches fell to 41%, and had 83% after 100 s. Those in flood had 100%. Over the run, 2,466 of 33,070 owed epochs were not on time |

The checker found no wrong answer in runs 1 and 4. Its verdict on run 2 was not awaited.
In run 2 a profiler had just run on one witness, which probably began the fall. Its hosts counted the witnesses as 90% busy, though the guests saw under 6 cores in use.

## Overload on whole cores

These had 600 reaches, and `--times 2 10 --epochs 16 --busy 0.75`.

| Build | Calm ms | Cores at twice the load | On time then | Afterwards | On time at ten times |
|---|--:|--:|---|---|---|
| `fa35ccc4` | 23 to 27 | 1.4 to 1.6 | 260, or 87% of the capacity | All from the fourth epoch | 1 or none |
| `6cedab38`, with the shorter gap | 16 to 23 | 1.0 to 1.4 | 150, or 50% | Still 145 in the eighth epoch | 12, or 20% |
| `ec7db3d5`, nearly | 13 to 16 | 0.8 to 1.0 | About 150, or 50% | 535 in the 14th epoch | |

I first took this for a regression of the controller. But the first row's calm was made dear by other tenants, so its quota was larger. A reading on time cost a witness 27 to 30 ms there, 28 to 42 in the second row, and 23 to 30 in the third.
The slow return is real. In the second row two witnesses did not notice that their quota had grown. In the third, one noticed, woke all 600 reaches at once, fell behind on that and parked again.

That witness's log shows where the capacity goes. It used 85% of its quota, but a served reach cost 25 ms and not 16, and 52 of its 178 places went to turns.

## What the runs found

- **A relay ran out of ports** while reaches awaited their founding. It spent 3.3 cores in `connect`. That is [mended](what-a-relay-costs.md).
- **The shared logs' gap of 50 ms tripled the honest latency.** The last precommit then missed its wait of Δ/2, so stations echoed to all. With a gap that follows the disk, a quiet group of 600 had a median of 110 to 160 ms, and all its keys in 94 s.
- **A wrong guess:** that the foundings had become slower. Their first keys came after 60 to 90 s only where cores were being taken, and after 25 s elsewhere.
- Allocation and its locks are 15% of a witness. A trial of three allocators, one on each witness of run 3, was spoiled by the other tenants.

## What to try next

- Wake parked reaches a tenth at a time, and read the quota from the system where there is one.
- Make a turn cheaper, or rarer. Find why a served reach costs half as much again in an overload.
- The pool looks through all waiting reaches for each turn, under its lock.
- Try the allocators again, on quiet machines.
