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

After a plain kill of 2 or 5 s the witness refused too, but the relay got all three crests. The issue has no test of its own.

## The promises

The first start, of the seven ordeals (seed 7412) beside 40 scenarios of `scripts/promises` (seed 7411), was stopped after two minutes. The host took 45 to 90% of the cores. Nothing of it was judged.

## Not run on this commit

- The campaign's `long` and `full` tiers. [The last try](promise-checks.md#the-campaigns-long-tier-with-five-witnesses) was on starved cores, so the ordeals have no pass on this release.
- `scripts/safeguards`. 411 of the 507 were tried on ba0b8a80.
- The packages' tests. On ba0b8a80, updates and the rolling upgrade passed. `test_systemd.py` passed up to its change of wire format, for which no second build was made. `test_arm.py` was not run.
