# The last check

A model that wrote none of the code ran these on the release programs of 1fda6392, and changed no judge or scenario.
The machine had 32 virtual cores, but its host took half of them or more whenever they were busy. **So this is not the whole check that was planned,** and it says little about time limits.

## CI's first run

Every untimed step passed, and so did the long simulations. 28 tests on real processes failed: 20 of the checker's 83, seven in `interop/`, and one of 953 in Rust.
In each of those 20 scenarios the recorder stalled, at worst for 0.9 to 4.3 s.

| Test | What failed | Cause |
|---|---|---|
| 18 scenarios | Late streams, a late epoch, or no confirmation of the present | Most likely the busy machine. They were not traced one by one |
| `three-witnesses-lie` | **One epoch had two readings,** of 5,774 and 4,738 mm | A known issue, beyond the fault limits: three witnesses of four lie, and the honest one is slow. The recorder stalled from 221 ms before that tick until 614 ms after it, and again from 746 to 1,104 ms. Δ was 270 ms. The record has no packet times |
| `hoard-then-crash` | Two stations answered 503 for `latest`, 12.7 s after a blackout | The product. It matches the known issue of a blackout beside a silent witness. The worst stall since the restart was 458 ms |
| `test_cuts_during_epochs_lose_nothing`, and two later tests on the same basin | Two stations' disks seemed to lack nine readings | The rig: see below |
| `test_a_crest_outlasts_power_cuts…` | The relay never got the crest | The product, and a new known issue: see below |
| `test_the_epoch_in_which_every_witness_is_emptied…` | The epoch was `missed` | That answer was true, since no node held a reading or a permit. The witnesses were starting again 103 ms after the tick. Probably the test took a late write of the epoch before for this one's lock |
| Two tests of dams, and one of the scorecard | A level came late or was skipped, and no gauge was judged | Probably the busy machine. Not traced |

**The power cuts lost nothing.** A scenario that made a mount namespace meanwhile kept the last copy of a disk mounted, and the next mount of that file showed the old contents.
The two copies' superblocks were last mounted 21 and 16 s before the cut, and last written in the very seconds in which two such scenarios ended. Two other stations' copies were mounted at the cut, and lacked nothing.
17953476 gives each copy a file of its own. In a trial with a leaked mount, the old way showed the old disk, and the new way the new one.

**The crest was delayed, and not lost.** A witness that restarts while its stations are dead leaves the epochs of that restart undecided. It then does not count as caught up, and refuses `reports/late`.
The test's scene was run once with each length of its last power cut. The failed run's disks were not kept, so that it had this cause is an inference.

| The last cut | The witness, 12 s later | Crests at the relay | 8 s after the stations start |
|---|---|--:|--:|
| No added wait | Serves all three | 3 | 3 |
| 3 s | 503 | 0 | 3 |
| 5 s | 503 | 0 | 3 |

After a plain kill of 2 or 5 s the witness refused too, but the relay got all three crests. The same scene shows the 503 on ba0b8a80, so it is not new.

**Second runs, which do not undo the first.** The failed tests were run again on the same programs, ten at a time, while the host took 20 to 60%.
The 20 scenarios, the Rust test and six of the seven in `interop/` passed. The crest's test failed again, and then passed three times. On ba0b8a80 it failed one run of three.

## The promises

The first start, of the seven ordeals (seed 7412) beside 40 scenarios of `scripts/promises` (seed 7411), was stopped after two minutes. The host took 45 to 90% of the cores. Nothing of it was judged.

**Seed 7413 ran 30 of the 100 scenarios to their ends,** 16 at once, beside the finders' scripts. Three more were stopped for lack of time, and 67 never began. No breaches were planted.
They have 5,285 epochs, 482,301 answers, 650 kills, 135 lost disks, 36 swaps and 10 resizes, and include all nine scenarios of resizing, closing and overload.
The host took about 55% of the cores, and the recorder stalled for over 250 ms 1,751 times. **The run failed:** 23 promises broke within the documents' conditions, as the judge knows them.
No reading was lost, no signed epoch was called `missed`, and no key changed.

| Promise | Scenario | What was seen | Cause |
|---|---|---|---|
| **P1** | `three-lying-witnesses` | **One epoch had two readings,** of 2,877 and 2,861 mm | The recorder stalled for 242 ms just then, and Δ was 60 ms. So it is most likely the known issue of three lying witnesses beside slow honest ones. The record has no packet times |
| P13, P135 | `crowded-servers` | Two restarted witnesses with 258 reaches said `unknown` of readings that they had served, 11 times | They served them again within 3 and 7 s of their start. The record does not show whether from their own disks. It is a new known issue |
| P25, P59, P72, P99, P101, P114, P115, P134 | `crowded-servers` | Short lists of reaches, timeouts, readings without a bound, and a dam with quality 6, too high an age or no bracket | Probably the slow start of 258 reaches on starved cores. Not traced one by one |
| P99 | `two-witnesses-destroyed` | Two answers had no bound | Not traced. The recorder stalled for 719 ms at the one that was read |
| P29 | `closing-in-a-flood` | A station that had left was healthy after the closing | A known issue |
| P3, P7, P17, P19, P21, P22, P24, P26, P102, P125, P130 | Many | 42 late epochs, late events, `unknown`, and refused rosters | Most likely the busy machine. One epoch was late in two separate basins at once. Only examples were read |

P2, P5, P16 and P97 broke by their plain words only. 37 readings were out of range: 23 with too many stations lying or out, and 14 beside three lying witnesses.

## The finders' scripts

Each ran once, 14 at a time. Of 150, **127 were right, two were wrong and 19 could not tell.** Two were stopped for lack of time.

| Scripts | Result | Cause |
|---|---|---|
| A stall of the only honest witness, beside three liars | Wrong: two readings | A known issue |
| A witness that cannot write its spare locks | Wrong | The script is stale. It blocks `identity.r01.locks`, and the locks now go into a shared log |
| Nine that change a datum | Could not tell | Stale: Basin refuses that until the stages are stated |
| One with `backfill_bytes_per_s = 0` at a witness, and one on `basin verify` | Could not tell | Stale: that setting is refused, and the other expects eight values where there are more |
| Witnesses at four fifths of their CPU | Could not tell | Its limit was too tight even in calm, on this machine. It was wrong when last run |
| Seven others | Could not tell | Not traced: a dam's stalled log, a dam's removed directory, two signatures of one alert, scorecards beside outages, a recovery that restarts a lost witness, a flood that takes the key, and a partial backup |

## Not run on this commit

- 70 scenarios of `scripts/promises`, among them `calm`, `crashes`, `disks`, `swaps` and all `liars-*`.
- The campaign's `long` and `full` tiers. [The last try](promise-checks.md#the-campaigns-long-tier-with-five-witnesses) was on starved cores, so the ordeals have no pass on this release.
- `scripts/safeguards`. 411 of the 507 were tried on ba0b8a80.
- The packages' tests. On ba0b8a80, updates and the rolling upgrade passed. `test_systemd.py` passed up to its change of wire format, for which no second build was made. `test_arm.py` was not run.
