# One group, and four, through the faults

**The question.** Without the allowance for lateness, what does a group of 834 reaches lose when a witness dies and a tenth of the stations lose power, and what are its witnesses doing then?
Do the quiet wait and the new parking bring that to 99.9% of the owed epochs on time? If so, do four such groups, with 100,080 stations, hold too?

One machine cannot answer it: the five witnesses alone have 40 cores, and on loopback a packet costs almost nothing. One group takes 16 machines of 8 cores.
Two questions came up on the way. Do epochs go missing only because 2,500 stations share a machine, which real stations do not? That took 26 machines for a group. And what would the fourth group of run 4 have shown? That took run 5.

**The answer. The target is missed: 100,080 stations had 96.0% of the owed epochs on time after the faults.** Of the nine groups of the new code that have a figure, two lost nothing. In all the others a host had taken 25 to 70% of the cores of a witness or of a machine of stations, or a witness was still parking from before.
**These runs do not show that the new code loses fewer epochs than the old.** The hosts' other work differs more from run to run than the builds do, and the old build also lost nothing once. What the new code saves is [measured on one machine](overload-before-and-after.md).

## The runs

The machines were virtual EPYCs of 8 cores, 2 to 3 ms apart, with ext4 on a loop device and an MTU of 1,500. Each group was a basin of its own, with its own seed: five witnesses, a relay, and 10 or 20 machines of stations.
After the calm, one witness and three stations of every reach were killed at the same moment. That leaves nine in ten of the lying reaches with under 16 honest stations, and they are owed nothing. The figures are for the next 24 epochs.

```sh
scripts/bench-overload --reaches 834 --lying-reaches 417 --flooded-reaches 16 --warm-up 10 --calm-epochs 12 --power-cut --epochs 21 --times   # and the options for several machines
```

| Run | Build | Machines of stations | On time in calm | Owed epochs on time after the faults | What was starved when epochs were lost |
|--:|---|--:|--:|--:|---|
| 1 | Old, `22f085be` | 10 | 70.6% | 96.2% | A witness lost 30 to 43% of its cores, and a machine of stations 60% |
| 2 | The quiet wait, waking ahead and the first form of the one rule | 10 | All | 99.2% | A machine of stations lost 60 to 72% |
| 3 | Old | 20 | All | All | |
| | `b6732fd0`, at the same time | 20 | All | All | |
| 4 | `dd426566`, four groups | 10 | About 90% | 96.4% | A machine of stations lost 55 to 64%. Only lying reaches lost epochs |
| | | | All | All | |
| | | | All | 82.2% | A witness lost 50 to 70% |
| | | | No figure | No figure | We ended the run before this relay had judged its record. It was probably the worst group: two witnesses lost 25 to 65%, and parked from the founding on |
| 5 | `dd426566`, four groups | 20 | All | 99.8% | Two witnesses lost about 40% |
| | | | 98.0% | 91.5% | Three witnesses lost 25 to 47%, and parked |
| | | | All | 93.4% | Nothing. A witness had parked for its link during the founding, and [was still returning](../bugs/links/bug-2031-a-witness-stays-parked-after-a-founding.md) |
| | | | 99.0% | 99.4% | Three witnesses lost 30 to 50% |
| | All four | | 99.2% of 33,360 | **96.0% of 43,920** | |

Each row is one run. The new builds of runs 2 and 3 lacked link-time optimisation, and all new builds logged four steps of every tenth reach, with the probe of commit `aae19989`. One group of run 4 started 80 s after the others.
The checker found no wrong answer in the ten groups whose verdict we have. It counts from each reach's first epoch, and so includes the founding: by that count 2,686 of 161,711 owed epochs of run 5 were not on time.

## Where the time goes

This is run 5. A phase ends when four witnesses have done its step, or for the signature when the first has recorded it. The inner phases are of every tenth reach's epochs that were on time. Run 2, whose hosts took far less, is in brackets.

| | Limit | Half | 90% | 99% | Last |
|---|--:|--:|--:|--:|--:|
| **Founding:** seconds until a reach's first epoch | 45 | 121 (79) | 191 (121) | 227 (126) | 237 (126) |
| **Calm, honest:** ms from the tick until the reports are in | 2 | 60 (30) | 102 (34) | 421 (37) | 1,888 (65) |
| The level is chosen | 5 | 89 (44) | 203 (50) | 522 (58) | 1,982 (92) |
| It is signed | 14 | 227 (75) | 475 (96) | 833 (145) | 2,266 (295) |
| The relay's client has it | 15 | 272 (93) | 472 (114) | 789 (159) | 2,283 (321) |
| **Calm, among liars:** the reports are in | 1,875 | 1,878 (1,877) | 1,885 (1,878) | 1,934 (1,880) | 2,657 (1,884) |
| The level is chosen | 1,878 | 1,929 (1,897) | 1,990 (1,901) | 2,098 (1,906) | 2,855 (1,910) |
| It is signed | 1,887 | 2,209 (1,927) | 2,709 (1,944) | 4,518 (1,986) | 4,988 (2,145) |
| The relay's client has it, of all epochs | 1,888 | 2,245 (1,946) | 2,747 (1,966) | 5,428 (2,006) | Never (2,165) |
| **After the faults, honest:** the reports are in | 150 | 154 (188) | 1,072 (1,876) | 1,997 (1,881) | 2,843 (1,891) |
| The level is chosen | 153 | 222 (204) | 1,536 (1,901) | 2,467 (1,980) | 4,529 (1,985) |
| It is signed | 312 | 403 (398) | 2,113 (2,076) | 3,119 (2,173) | 4,904 (2,217) |
| The relay's client has it, of all epochs | 313 | 442 (417) | 2,246 (2,088) | Never (2,186) | Never (2,237) |
| A witness's mean CPU ms for an epoch of a reach, in calm | 5 | 13.8 (12.1) | | | |
| In the three epochs after the faults | 5 | 18.8 (18.8) | | | |
| Later | 5 | 14.6 (16.1) | | | |

The limits are [those of the earlier table](where-the-time-goes.md#the-table), but liars now force the wait until the last call, at 1,875 ms. So do the dead stations, for two epochs.
An epoch among liars or after the faults is within 1.5 times its limit. An honest epoch takes 6 to 18 times its limit, a founding 3 to 5 times, and a witness's CPU 2.4 to 2.8 times.

These are percentages of all cores in run 5, from the kernel's counters. "Network" is all other work on the machine, which is mostly the tunnel that carries its packets.

| Machines | Span | Computing | Kernel | Network | Waiting for the disk | Taken by the host | Idle | Threads waiting for a core |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Witnesses | Founding, until 90% | 29 | 11 | 16 | 4 | 18 | 23 | 3.4 |
| | Calm | 22 | 8 | 15 | 2 | 18 | 36 | 1.5 |
| | After the faults | 23 | 9 | 14 | 3 | 17 | 34 | 2.4 |
| Stations | Calm | 13 | 5 | 7 | 5 | 24 | 47 | 0.9 |
| | After the faults | 12 | 6 | 6 | 5 | 21 | 51 | 0.9 |
| Relays | Calm | 10 | 3 | 8 | 1 | 13 | 64 | 0.2 |
| | After the faults | 13 | 6 | 10 | 3 | 12 | 57 | 0.6 |

The hosts took 5% of the witnesses' cores in run 2, which had 16 machines, and 18% in run 5, which had 104. Our own machines may have crowded the hosts.

### Why the last were last

- **A slower machine, beside the dead witness.** Every reach then needs all four others. The spike takes 39% of a witness's cores and the network 17% more, so a witness that loses 40% has none to spare.
- **A slower machine of stations, among 14 liars.** Such a reach needs every honest station, and has spent 1.9 s of its 5 in the wait. These reaches also lost epochs in calm.
- **A fault of ours:** the witness that was still parking for its link.

## What stands in the way

1. **A witness returns too slowly from parking for its link** (bug 2031). That was 719 of the 1,738 epochs that run 5 lost after the faults.
2. **Lateness still breeds packets.** Beside a starved machine, the packets that reach each witness of a group rise from about 18,000 a second to 40,000 or 60,000. The calm of run 5 had 158 for an epoch of a reach, and that of run 2 had 92.
3. **The spike costs 1.4 to 1.55 calm epochs,** most of it in reaches that cannot sign. [A change that cut their stations' shares from 91 to 10](a-quiet-wait.md) made a test's epochs late, and was removed.
4. **A calm epoch costs 12 ms,** against a floor of 5, and [its profile is flat](a-flat-profile.md).
5. **Five witnesses bear one slow machine, or one dead one, but not both.** The default of 200 reaches in a group leaves four times the room.

**A wrong guess.** After run 3 we took the stations' shared machines for the whole cause. Run 5 had twice as many, and lost as much.
