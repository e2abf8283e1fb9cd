# Where the time goes

**The question.** With 100,000 stations on four groups of five witnesses, where does an epoch's time go, in calm and after a power cut and a witness's death? One machine cannot run a tenth of that.

**The answer.** 100,080 stations made their keys in about four minutes, and every epoch was on time in calm. **The target of 99.9% through the faults is missed:** 95% of the epochs in the two minutes after them were on time.
The loss comes in the first eight epochs, when every reach's cost rises at once. A group then loses epochs unless all four of its remaining witnesses have the CPU for that.

## The runs

Each group had five witnesses and a relay on virtual EPYC machines of 8 cores, 2 ms apart, with ext4 on a loop device and an MTU of 1,500. Its stations shared 80 `basin-load` processes on ten more machines. In run 4 the stations and the relay had machines of 4 cores, and so 40 processes.
Groups share nothing, so each was laid out as a basin of its own, with its own seed. Half of the reaches had 14 `patient` liars, and one in fifty was in flood.

After the calm, one witness of each group was killed. Within seven seconds one of its machines of stations lost power, which took three stations of every reach.
Nine in ten of the lying reaches then had under 16 honest stations and were owed nothing. The tables leave those out, though they went on costing CPU.

```sh
scripts/bench-overload --reaches 834 --lying-reaches 417 --flooded-reaches 16 --warm-up 10 --calm-epochs 24 --dead-witness --times   # and the options for several machines
```

| Run | Build | Groups | On time in calm | After the faults | In each group | Last epoch with a loss | Witnesses' cores taken by the host, mean and worst |
|--:|---|---|--:|--:|---|--:|---|
| 1 | `ba0b8a80` | 4 of 834 | All 73,392 | 75.4% of 43,704 | 76, 63, 100 and 63% | Still at the 24th | 4%, 28% |
| 2 | `4f100aa5`: [cheaper stuck reaches](what-a-stuck-reach-costs.md) | 2 of 1,000 | 34% of 44,000 | 36% of 26,184 | 43 and 30% | Still at the 24th | 21%, 50% |
| 3 | `3ec6f34b`: also [the new parking](waking-by-the-room.md) | 4 of 834 | All 73,392 | 95.2% of 43,584 | 94, 97, 90 and 100% | The ninth | 8%, 27% |
| 4 | `9f21a398`, with spans of 16 epochs | 8 of 417 | All 46,704 | 98.0% of 29,056 | 87 and 96%, and 100% in six | The eighth | 10%, 53% |

Only run 1 had link-time optimisation. The builds did not alternate, and the hosts' other work differed from run to run, so the gain from run 1 to run 3 rests on four groups each. It is of both changes together.

The checker found no wrong answer in the 15 groups whose verdict was awaited, which leaves out one group of run 1 and both of run 2. It counts from each reach's first epoch.
By that count 9,249 of 213,346 owed epochs were not on time in run 3, and 590 of 145,414 in run 4. About 7,150 of run 3's were lost before the calm, in one group. Two of its witnesses had lost a third of their cores, and parked founded reaches while the others were being founded.

## The table

This is run 3, with run 1 in brackets. A phase ends when four witnesses have done its step, or for the signature when the first has recorded it. The inner phases are of every tenth reach's epochs that were on time.

| | Limit | Half | 90% | 99% | Last |
|---|--:|--:|--:|--:|--:|
| **Founding:** seconds until a reach's first epoch | 45 | 126 (125) | 199 (212) | 250 (288) | 255 (293) |
| **Calm, honest:** ms from the tick until the reports are in | 2 | 27 (23) | 67 (31) | 78 (64) | 190 (116) |
| The level is chosen | 5 | 55 (42) | 101 (68) | 145 (134) | 444 (418) |
| It is signed | 14 | 112 (89) | 299 (203) | 416 (406) | 813 (701) |
| The relay's client has it | 15 | 115 (96) | 304 (210) | 415 (408) | 816 (878) |
| **Calm, among liars:** the reports are in | 150 | 153 (153) | 163 (155) | 1,466 (162) | 1,933 (288) |
| The level is chosen | 153 | 187 (184) | 262 (254) | 1,570 (272) | 2,099 (392) |
| It is signed | 162 | 355 (407) | 471 (526) | 2,012 (811) | 2,306 (2,004) |
| The relay's client has it | 163 | 368 (414) | 492 (510) | 1,872 (799) | 2,616 (2,123) |
| **After the faults, honest:** the reports are in | 150 | 153 (157) | 172 (726) | 1,956 (2,251) | 3,817 (3,514) |
| The level is chosen | 153 | 177 (193) | 264 (1,930) | 2,212 (3,292) | 3,970 (4,411) |
| It is signed | 312 | 352 (378) | 506 (2,139) | 2,564 (3,973) | 4,749 (4,634) |
| The relay's client has it, of all epochs | 313 | 369 (424) | 2,172 (never) | Never | Never |
| A witness's CPU ms for an epoch of a reach, in calm | 5 | 13 (12) | | | |
| The same after the faults | 5 | 18 (22) | | | |

**The limits are arithmetic.** An honest epoch is eight hops of 1 ms, four syncs of 1 ms and about 3 ms of signatures, one after another. A missing report adds the wait of Δ, which is 150 ms, and a missing witness adds the stations' wait of another Δ.
The 5 ms are [a witness's floor](../../docs/performance.md#costs-targets-and-floors). A founding takes about as many packets as fifty epochs, so 834 of them at that floor take 26 s on 8 cores. A first epoch lies about 20 s after its key.

So an epoch after the faults is within twice its limit, and one among liars nearly is. An honest epoch takes eight times its limit, a founding six times, and a witness's CPU 2.6 times.

### What the machines did

These are percentages of all cores in run 3, from the kernel's counters. The founding counts until 90% of its group's keys were made. "Kernel" is the program's own system time, which includes its sending. "Network" is all other work on the machine, which is mostly the tunnel that carries its packets.

| Machines | Span | Computing | Kernel | Network | Waiting for the disk | Taken by the host | Idle | The disk was busy | Threads waiting for a core |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Witnesses | Founding | 32 | 10 | 17 | 3 | 11 | 27 | 48 | 3.0 |
| | Calm | 22 | 6 | 14 | 2 | 11 | 45 | 31 | 0.5 |
| | After the faults | 31 | 9 | 17 | 2 | 8 | 33 | 35 | 2.3 |
| Stations | Calm | 20 | 5 | 6 | 6 | 7 | 55 | 42 | 0.6 |
| | After the faults | 22 | 7 | 8 | 6 | 8 | 50 | 43 | 0.9 |
| Relays | Calm | 10 | 2 | 6 | 1 | 2 | 80 | 10 | 0.0 |
| | After the faults | 13 | 7 | 10 | 2 | 3 | 66 | 15 | 0.3 |

Idle machines wait for the next tick, or for one of the two waits of Δ. No witness dropped a packet for a full buffer after the founding.

### Why the last were last

- **Founding: waiting for others.** A witness runs 64 foundings at a time, and serves the finished reaches meanwhile. The two slowest groups had the witnesses that lost most to their hosts.
- **Calm: a slower machine.** The group with two witnesses that had lost a third of their cores had an honest median of 273 ms, and the other three 83 to 130. One late precommit makes the permit less than unanimous, which costs the echo and Δ.
- **After the faults, at 2 s: a fault.** Witnesses await the dead stations until the last call, until their allowances are spent.
- **The epochs that were lost: more work, on a slower machine.** With one witness dead, every reach needs all four others. Each group that lost epochs in runs 3 and 4 had a witness that lost at least 17% of its cores. Four groups of run 4 bore as much without a loss.

## What was done about it

The witnesses were busy, so they were given less to do. In run 1 a witness's packets went from about 95 to about 220 out and 255 in for an epoch of a reach. Most of the rise came from reaches that could not sign. In run 3 it is about 130 out and 180 in.
In run 1 the starved reaches' peers also hung up and dialled again: one witness logged 7,000 lost stations in ten seconds, and took 157,000 packets a second. Witnesses now park sooner, and wake reaches by the CPU that is left.

## What stands in the way

- **The spike.** The three epochs after a cut cost 1.7 times the calm. That was not reduced.
- **A waking costs 4.4 epochs,** so a group that has to park for long gets little from its CPU. In run 2 a reading on time cost a witness about 50 ms.
- **Threads wait for a core while a fifth to a third of the cores are idle.** We suspected the pool's lock, but the waiting is the same without its scan. A virtual core that is slow to wake would explain it. That was not measured.
- **Five witnesses bear one slow machine, or one dead one, but not both.**

Commit `aae19989` has the probe and the scripts that made these tables. The next commit removes them.
