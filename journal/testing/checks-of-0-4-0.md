# The checks of the first fixes for 0.4.0

## Independent tests

Three tested the release `5bd9af3d`, and found 24 bugs: the core with a record against the promises (1200 to 1205), the clients (1230 to 1239) and the operator's tools (1260 to 1267).
Eight more tried to break the fixes on real processes. They found 39 bugs, and over half of those came with a fix.

| Fixes tried | Bugs found |
|---|---|
| Failed reads, receipts and rosters | 1400 to 1408 |
| Warnings and gauges | 1420 to 1426 |
| Levels, records and dams | 1440 to 1443 |
| Orders and closings | 1460 to 1465 |
| Dropped seats, history from a relay, the operator's tools | 1600 to 1603 |
| The fixes of 1400 to 1408, and 1460 to 1464 | 1620, 1621 |
| The fixes of 1420 to 1426, and 1440 to 1443 | 1640 to 1644 |
| The fixes of 1600 to 1603 | 1700, 1701 |

Two lessons. Each guess about a logger's rows bred another bug (1304, 1420 to 1423, 1640 to 1642), until a seeded test drew loggers' habits. And a new wait in an order holds up whatever stands behind it in the list (1460 to 1464). The fix of 1463 let a list darken a reach (1621), and was undone.

## The fixes beside the work on load

Four more independent tests found 22 bugs on real processes. Many of them came with a fix.

| Fixes tried | Bugs found |
|---|---|
| 1620, 1621, 1640 to 1644, 1690, 1700, 1701, 1710, and charters with four witnesses | 1880 to 1887 |
| 1820 to 1831, and 1850 to 1859. It did not reach 1825 to 1829, 1831, or 1855 to 1857 | 1920 to 1925 |
| The quiet wait, and waking ahead. It did not reach wrong clocks, or a real overload | 1950, 1951 |
| 1880 to 1887 | 1980 to 1985 |

**No independent test has tried** the fixes of 1920 to 1925, 1940, 1941, 1950, 1951, 1971 to 1974, 1980 to 1985, 2000 and 2010, nor the rule for a full link, nor the places under a real overload.

Two second readers checked the tests that these changes altered. These demands of `crates/node/src/parking` are weaker than before, and have not been won back:

- A spike that starves reaches now parks them. That has an expected failure.
- The return after an overload takes five periods on a shared core, three after a fall in cost, and seven after overloads in a row. It took one or two.
- No test demands 56% of the capacity in every period after a backlog, or bounds the return from one long stall of the disk.
- A full link must carry half of its capacity and return in 30 periods, where the old model demanded 80% and nine.

A leaver of a parked reach is now tested in the simulator alone. The messages `PutOff` and `AskWaited` have no safeguard.

## The remaining known bugs, and their fixes

Four independent tests of `b1f71a11` found 31 bugs: the core with [a record](a-record-of-b1f71a11.md) (2060 to 2067), the clients (2080 to 2095), [the runbooks under systemd](the-runbooks-under-systemd.md) (2100 to 2104), and overload (2040, 2041).
Six more tried the fixes, and found 36. Most of those came with a fix.

| Fixes tried | Bugs found |
|---|---|
| Keys, orders, and the proofs of a datum | 2260 to 2265 |
| Confinement, restarts, releases and limits | 2280 to 2282 |
| Edited stages, journaled reports and the cache | 2340 to 2351 |
| Loggers, pages, a fast clock, and parking for a link or a disk | 2360 to 2363 |
| The gate for datums at stations and witnesses | 2410 to 2413 |
| The fixes of 2240, 2340 to 2345, 2351, 2360 and 2361 | 2460 to 2466, all open |

Four fixes were undone, since their bugs were worse: that gate, the key of an old reach's emptied founder (2300), confinement by default (2280), and a relay's health beside parked reaches (2282).

**No independent test has run** the fixes of 2062, 2100 to 2104, 2151, 2152, 2161, 2260 to 2262, 2264, 2301, 2346, 2347, 2349, 2362 and 2380 to 2382. Nobody has run the updater's scripts under systemd since the day of proving was changed (2380).

The fix of 2361 stays, though it brought 2464 and 2465. A row such as `TIME,ERR,FAULT`, which silenced a station for the rest of its file, seems far commoner than those two headers. That is a judgement, and no real loggers' files were counted.

Two second readers checked the altered tests, and the demands that had been lost are back, four of them as expected failures. These gaps stay:

- The test of bug 1745 watches a relay for only 3 s, and no test kills a confined command at its timeout.
- The test of a trial across a change of wire format needs the program of 0.3.0, so CI skips it.
- Of parking's old demands, 80% of a full link and the bound after one long stall of the disk are back. A link's return takes 13 to 18 periods, where nine were demanded. The demands on CPU are not back.

## The last fixes

Three independent tests of `b8391fd2` found 24 bugs: the core with [a record](a-record-of-b8391fd2.md) (2600 to 2604), the clients (2620 to 2632) and the operator's tools (2640 to 2645). [The bugs' scripts](the-bugs-scripts-on-0-4-0.md) and new tests showed 2580 and 2581, and the drawn orders 2482.
Five more tried the fixes and found 28, of which 18 had come with a fix.

| Fixes tried | Bugs found |
|---|---|
| Edited stages and loggers | 2740 to 2748 |
| Stations' records and closed reaches. It only read 2481, 2482, 2566, 2580 and 2603 | 2760 to 2765 |
| The Python client and `audit` | 2780 to 2782 |
| Dams on slow links | 2800 to 2806 |
| The fixes of those bugs. It did not reach 2604, 2765 and 2805 | 2820 to 2822 |

Two fixes were undone, since their bugs were worse: the rewritten rule for loggers' lines, and the dating of an edit by its file. Bugs 2760, 2761, 2782, 2820 and 2821, and parts of 2801 and 2805, came with fixes that stay.
No independent test has run the fixes of 2581, 2640, 2643, 2700, 2701 and 2822, nor those that the table excepts.

### Runs after the last fixes to the core

All ran beside other tests.

| What | Result |
|---|---|
| The record of `a-record-of-b8391fd2.md`, seeds 26100 to 26102: 842 faults and 66,565 requests | No second reading, lost reading, false `missed`, level out of range or changed key. The other breaches were only sampled. Relays lacked one epoch's reports after both had stopped and four witnesses were put back at once. One witness ended by SIGKILL, and the sender was not traced |
| Drawn orders in the simulator | 2,600 seeds found bug 2482. With its fix, 4,375 other seeds passed. The aim was 10,000 |
| The 108 quickest of the bugs' scripts | All right |
| `limits/03` | Wrong, with witnesses that were 41% busy in calm, where it expects 20%. Its control and `b1f71a11` fail alike. It has not run on an idle machine |
| 17 scenarios of the `long` campaign, seed 7501, with the three calibrated days among liars | All passed. The other 55 did not run to their end, or at all |
| The tests of an upgrade that need the program of 0.3.0 | Passed, with their one expected failure |
| `scripts/promises --seed 90210`, 100 scenarios, 26 at once on 14 cores | **Eleven promises broke within the documents' conditions,** as below. P19 and P29, which broke at `5bd9af3d`, held. The judge missed one planted breach of 112, `p101_step_left_out` |

| Promises | Scenario | What is known |
|---|---|---|
| P13, P135 | `crowded-servers`, twice | The answers that were read are a witness's 503 "cannot tell" in its first second, for epochs that it had served. The judge counts that as forgetting. No reading was lost |
| P25 | That and two others | A starting witness's `/v1/reaches` differs from the others'. The field was not traced |
| P7, P21 to P24, P26, P114 | `crowded-servers` | One missed epoch and refusals, just after seven servers of 258 reaches had started. A rerun with five scenarios at once had none of these |
| P59 | That rerun only | A starting dam's age was too high in six polls. Not traced |
| P79 | Four scenarios with wrong clocks | In three, the sampled report is the trace's row at the station's false time, under its true epoch. A trace is replayed by the wall clock, as no river is, and the record's dating by the boot clock now shows that. One report, 14 mm off, was not traced |

The judge and its rig were not changed, so `scripts/promises` exits with a failure. Not run: the `full` campaign, the mutations of `scripts/safeguards`, the ARM builds, and the packages' tests on the final code.

## The judges

- The simulator's judge no longer lets a level be 100 mm off beside slow honest stations. `promises/` no longer excuses a blank `fleet` after a resize, or secrets that a station keeps past a closing.
- The rigs of `interop/` and of the commands fail on a panic in any log.
- The simulator's judge does not know that a dark reach waits for its last heir (bug 1010). One scene shows that as an expected failure, and its twin demands everything else.

## Runs

All ran beside builds and other tests.

| What | Result |
|---|---|
| The scripts of the bugs that were known at `5bd9af3d` | 73 of 88 right. Thirteen are wrong, and are among the known issues: eight of overload and limits, two of updates, a lost port, a wild gauge's first scorecard, and a long outage. One needs the program of 0.2.0, and one, of a dark reach's cost, gave up before its verdict |
| The scripts of earlier bugs, before the fixes of 1400 onwards | 121 of 150 right. Twenty of the others were stale or past mending at `5bd9af3d` too. Eight charter four witnesses, which is now refused, and are right with five. One has a gauge whose byte order cannot be proved, and is right with values that prove it |
| `scripts/promises --seed 8101`, the five scenes of resizes and closings | P103 broke within the documents' conditions, which is bug 1710, and held in that scene after the fix. P2 and P7 broke by their plain words, past the fault limits |
| The upgrade from the real `5bd9af3d`, beside a closed reach | Passed |
| Drawn lists of orders in the simulator | About 360 seeds, at 3 s each, and no liars |

Not run: the rest of `scripts/promises`, the `long` and `full` campaigns (so not a calibrated basin's day among liars), the mutations of `scripts/safeguards`, the packages under systemd, and the ARM builds. No cost was timed alternately against the release.
