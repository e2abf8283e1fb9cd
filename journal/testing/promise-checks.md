# Runs of the promise check

Each run of `scripts/promises`, with its commit, its seed and its verdicts. [promises/README.md](../../promises/README.md) explains the two verdicts.

## 6cf2866, seed 2: the first check

All 31 scenarios of the time, four of them without witnesses: 3,087 epochs and 923,068 answers. The judge saw 30 of 30 planted breaches.

- Broken within the documents' conditions: P11, P12, P15, P16, P17, P24, P26, P29, P49, P57.
- Broken by their plain words only: P1 to P5, P7, P13, P19, P22, P23, P51, P52, P73.
- Not exercised: P14, P36, P48, P61 to P65, P69, P74.

## 855ca1e, seed 41: after the first fixes

The list keeps all 77 rows of the saved one word for word, adds notes to some, and has 15 more.
All 41 scenarios of the time: 3,555 epochs and 1,039,649 answers. Its five cores were saturated for about three minutes, and no breach is put down to that.

The judge was then read for checks that could not fail, and the same records were judged again. It saw 40 of 40 planted breaches.

- It passed `[]`, an unfinished range, `latest` and `roster` however long they might be cached, which is bug 14.
- It never judged a refused stream, a withheld key, a status 500, two pages for one span, a blocked scorecard, a stuck or drifting gauge, or health without the history (bug 54).
  Nor the age and freshness of a dam's reading, or an alarm that fails to rise.
- It owed no epoch while two witnesses were out, and no true roster from a server that was out. Both now break the plain words.

Fifteen scenarios were added for faults that none had. Each ran on the same commit, with seed 41, but `real-pleas` with 42 and `slow-stations` with 43.
`operator-mishaps` and `long-outage` ran again with 42, and the latter with 43, after two mistakes of the check's own: an order with nothing to erase, and one range for 120 pages.

Broken within the documents' conditions:

| Promise | Scenario | What happened | Bug |
|---|---|---|---|
| P12 | `damaged-disks`; `disks-one-reading-old` on a real disk | In its first 0.1 s, a relay that had lost its disk gave a `latest` one older than it had given before. It counts as caught up at a witness's key, which comes before the outcomes | 83, new |
| P49, P51, P52 | `long-outage` | After 8,640 epochs without power, 66 of 120 pages were signed in 32 s, and all in about a minute. Meanwhile `export` spoke of holes, since it waits for no page in a stretch without a reading, and `audit` refused. After 720 epochs all held | 88, new, beside 37 |

Broken by their plain words only:

| Promise | What it took | What happened | Bug |
|---|---|---|---|
| P2, P5 | Liars, and honest stations out past the bound | Signed with too few honest stations, and with 14 liars up to the tolerance out of range | 59 |
| P1, P3, P5, P7, P11, P15, P17, P24 | Two lying witnesses, and the honest parted | Two readings in 13 epochs, and two signed epochs called `missed` | 63 |
| P3, P7, P17 | Two or more witnesses down | Epochs missed, and `unknown` for a reading that another station had given | 63 |
| P3, P17, P24 | Hoarders past the bound | `unknown` for a reading that only they held | 16, 59 |
| P17, P24 | Witnesses on lost disks, while the holders were down | `unknown`, or an older `latest`, until those were back. No false `missed` | 4, 11 |
| P7, P11, P13, P16 | The disks of half the stations and two witnesses | The key was lost | 61 |
| P7 | Silent liars in a steep flood | 10 epochs of 10 missed | 60 |
| P32 | A station off while every witness was replaced | It stayed out until it was given the rosters | 38 |
| P12, P26 | A server cut off, paused, or with its clock behind, across a swap | An old roster with status 200 | 15, what is left |
| P22, P59 | A wrong clock | `unknown` for an open epoch; a dam's age register off by the step | 40, 21, what is left |

Left to the tests that the list names: P14, P48, P62 to P65, P83, P84, P90 to P92. Not exercised: P60.

## 8e0ab88, seed 47

All 56 scenarios, in 18 minutes on five cores: 14,090 epochs, of which 9,360 are skipped outages, and 1,377,846 answers. The judge saw 40 of 40 planted breaches.

- Broken within the documents' conditions: P12 (bug 83), and P49, P51 and P52 (bug 88).
- Broken by their plain words only: P1 to P3, P5, P7, P11, P13, P16, P17, P22, P24, P26, P32 and P59, each by a cause in the table above.
- Every promise was exercised that the list does not leave to a test. Given two readings, the dam raised its alarm, and kept it across a restart (P60).

Two more breaches were the judge's mistakes. It was mended, and the same records were judged again, with no other change in the verdicts.

- P26 in `real-faults`: a question was sent at 179.447 s, the server was killed at 179.472 s, and the client asked the new process, which rightly said 503.
- P29 in `founding-in-a-storm`: servers said 503 while the reach had no key yet. The key came 45 s after `up`, within P33's 90 s, but 33 s after the last fault.
  A plan fails only 20 s after a founder loses its disk (K4).

## 9596ea4, seed 53: the servers' changes only

Fourteen scenarios: `calm`, `blackouts`, `disks`, `damaged-disks`, `disks-one-reading-old`, `new-relay-cut-off`, `clocks`, `clocks-an-hour-ahead`, `dam-and-relay-faults`,
`long-outage`, `swaps`, `replace-everybody`, `authority-mishaps` and `liars-hoard`. They had 341,205 answers, and the judge saw 40 of 40 planted breaches.

- Broken within the documents' conditions: P12 (bug 83), and P49 (known issue 37: 66 of 120 pages after 32 s). The export after that outage now passes its audit (bug 88).
- Broken by their plain words only: P3, P5, P7, P17, P22, P24, P26 and P59, as before.

## bcef07e, seed 71; 36724c0, seed 79; ee0a2f5, seed 89: the last fixes

Each run had all 56 scenarios, and took 17 minutes on seven cores. The judge was not changed, and saw 40 of 40 planted breaches each time.
Every promise was exercised that the list does not leave to a test. No breach is put down to a busy machine. P12 (bug 83), P51 and P52 (bug 88) held in all three.

| Commit | Epochs | Answers | Broken within the documents' conditions | Broken by their plain words only |
|---|--:|--:|---|---|
| bcef07e | 14,076 | 1,428,649 | P49 | P1 to P5, P7, P11, P13, P16, P17, P22, P24, P26, P32, P59 |
| 36724c0 | 14,115 | 1,417,313 | P49, P59 | P1 to P5, P7, P11, P13, P15 to P17, P22, P24, P26, P32 |
| ee0a2f5 | 14,093 | 1,413,160 | P49 | P1 to P3, P5, P7, P11, P13, P15 to P17, P22, P24, P26, P32, P59 |

P49 is known issue 37: 66, 66 and 65 of 120 pages, 32 s after the long outage. P4 is 55: once in each of the first two runs, with 14 liars and a station or two out.
The other breaches have the causes in the table of 855ca1e, but for three. Those are now in the known issues. None is fixed, though the last run did not meet them.

| Promise | Run and scenario | What happened | Known issue |
|---|---|---|---|
| P3 | bcef07e, `clocks` | A station whose clock was 40 s behind said 404 of an epoch that another had just given signed | 16 |
| P59 | 36724c0, `dam-and-relay-faults` | A dam took a reading while its clock was 3 s ahead. After the clock was set, the age stayed too high until the next reading, 1.5 s later. That came with 0eda354, which keeps the greater of two ages | 21 |
| P26 | 36724c0, `swaps-in-a-storm` | A station whose clock was 30 s ahead gave the next roster 1.9 s early. The record omits a step of a clock that is already wrong, so only the station's log shows that one | 40 |

The known issues also lacked the `unknown`, or the older `latest`, for a reading that only liars and absent nodes hold (P3, P17, P24). Their opening now says it.
In the last run it also showed in `blackouts`, from relays that came back alone after everything was killed.

## d8b2068, seed 101

All 56 scenarios, in 17 minutes on six cores: 14,097 epochs and 1,393,159 answers. The judge was not changed, and saw 40 of 40 planted breaches.
Every promise was exercised that the list does not leave to a test. No breach is put down to a busy machine.

- Broken within the documents' conditions: P12, and P49 (known issue 37: 66 of 120 pages).
- Broken by their plain words only: P1 to P3, P5, P7, P11, P13, P15 to P17, P22 to P24, P26, P32 and P59.

The known issues of that commit account for all but three, which go beyond the words of their rows.

| Promise | Scenario | What happened | Nearest known issue |
|---|---|---|---|
| P12 | `disks-one-reading-old` | A relay with a right clock started on an old disk, together with a witness. Once, 21 ms later, its `latest` was one older than it had given before | 83 |
| P3 | `full-disks`, `operator-mishaps` | A station that had left said `unknown` of a reading that running stations held. It fetches an epoch only once that has ended, and by then every witness was out | 63 |
| P23 | `swaps-in-a-storm` | A station whose clock was ten minutes behind left epochs that had ended out of a range | 16 |

## a1dab95, seed 103

All 56 scenarios, in 17 minutes on seven shared cores: 14,099 epochs and 1,386,163 answers. The judge was not changed, and saw 40 of 40 planted breaches.
Every promise was exercised that the list does not leave to a test. No breach is put down to a busy machine. P12 and P23 held.

- Broken within the documents' conditions: P49 (known issue 37: 66 of 120 pages), and P26. Servers that had caught up said 503 of `roster`, 623 times. That came with bc33edd, and 38db0b4 undid it.
- Broken by their plain words only: P1 to P3, P5, P7, P11, P13, P16, P17, P22, P24, P32 and P59.

One more breach went beyond the words of its row. In `blackouts` the stations came back before the witnesses, and some said `unknown` of a reading that a running station held (P3, P17). Known issue 63 now says so.

Five scenarios were then added, in `promises/waits.py`. Each was seen to fail on a build with its bug, and all five held on ff10713 with seed 105.

| Scenario | Bug | Where it failed |
|---|--:|---|
| `witness-swaps-past-old-history` | 114 | Before the fix: the oldest readings were `unknown` at stations and witnesses (P3, P17, P29, P40, P49) |
| `witness-swaps-past-lost-disks` | 116 | Before the fix: two stations got no share, and 28 epochs were not signed in time (P7, P32, P40, P43) |
| `stalled-disks` | 109, 121 | Before the fixes: all 12 servers that were stuck were healthy (P29) |
| `dated-swap-of-another`, `dated-swap-of-the-shareless` | 105 | On a1dab95, which had only the first fix: nothing was signed while two of five stations were stopped (P7), and the leaver got no share (P43) |

The first two had mistakes of their own at first, which were mended. One asked metered stations for every page, and counted misses further back than `status` does. The other demanded in two epochs a share that was never held.

Since the fix of 116, the rig names its liars and faulty stations from a second witness's swap on. So only `witness-swaps-past-lost-disks` shows that such a swap otherwise waits.

## 866c257, seed 107

All 61 scenarios, in 15 minutes on seven shared cores: 15,109 epochs and 1,457,398 answers. The judge was not changed, and saw 40 of 40 planted breaches.
Every promise was exercised that the list does not leave to a test. No breach is put down to a busy machine.

- Broken within the documents' conditions: none.
- Broken by their plain words only: P1 to P3, P5, P7, P11, P13, P15 to P17, P22, P24, P26 and P59.

| Promise | What it took | Known issue |
|---|---|---|
| P1, P7, P11, P15, P17 | Two lying witnesses: two readings in 15 epochs, and two signed epochs called `missed` | 63 |
| P3, P7 | Two or more witnesses out | 63 |
| P2, P5 | Liars, and honest stations out past the bound: 51 readings out of range | 59 |
| P3, P17, P24 | Hoarders or absent holders, past the bounds: `unknown`, or an older `latest` | Their opening |
| P7, P11, P13, P16 | The disks of half the stations and two witnesses: the key was lost | 61 |
| P7 | Silent liars in a steep flood | 60 |
| P26 | A station cut off across a swap gave the old roster | 15 |
| P22, P59 | A server's or a dam's clock ahead | 40, 21 |

In `storm` and `swaps-in-a-storm` a relay's `latest` was one epoch old, three times (P24). Most stations and at least two witnesses were out then. Who held the reading was not traced.

P49 and P32 now hold in `long-outage` and `off-while-all-witnesses-left`. What is left of 37 and 38 lies beyond those scenarios: a longer outage, and a station that no relay answers.

## 040011e, seed 131

All 61 scenarios, in 21 minutes on six shared cores: 15,099 epochs and 1,421,778 answers. The judge was not changed, and saw 40 of 40 planted breaches.
Every promise was exercised that the list does not leave to a test. No breach is put down to a busy machine.

- Broken within the documents' conditions: none.
- Broken by their plain words only: P1 to P3, P5, P7, P11 to P13, P16, P17, P22, P24, P26 and P59.

| Promise | What it took | Known issue |
|---|---|---|
| P1, P7 | Two lying witnesses: two readings in 17 epochs | 63 |
| P7 | Two or more witnesses out, in the epoch or in the two before: 36 epochs | 63 |
| P3 | No witness up: a station that had left said `unknown`, 28 times | 63 |
| P2, P5 | Liars, and honest stations out past the bound: 51 readings out of range | 59 |
| P3, P17, P24 | Hoarders or absent holders, past the bounds: `unknown`, or an older `latest` | Their opening |
| P7, P11, P13, P16 | The disks of half the stations and two witnesses: the key was lost | 61 |
| P7 | Silent liars in a steep flood: 10 epochs | 60 |
| P26 | A station that was out, and a relay that was paused, across swaps gave the old roster | 15 |
| P3, P12 | A station whose clock was 3 s behind said 404 of a signed epoch, once | 16 |
| P22, P59 | A server's or a dam's clock ahead | 40, 21 |

Three breaches go beyond the words of the known issues.

| Promise | Scenario | What happened | Nearest known issue |
|---|---|---|---|
| P24 | `storm`, 5 times | A reading was signed 8 s after its tick, as the faults ended. Running witnesses held it, and both relays gave the one before for up to 0.3 s. The witnesses' streams had already said `unknown`, so a relay learns it only by polling, and `latest` does not wait for that. The three untraced breaches of seed 107 were the same (bug 141) | 55 |
| P12, P26 | `swaps-in-a-storm`, 3 times | A station with an emptied disk and a clock 3 s behind was healthy, and gave the old roster for 0.1 s, until the new roster's first reading reached it. Not repeated on its own | 16, which speaks only of a 404 |
| P3, P17, P24 | `liars-hoard` | Past the bound, a running relay or a running station that had left held a hoarded reading, while members said `unknown` or gave an older `latest` for up to 3 s more. Those two fetch from the lying witness over HTTP, and no member asks them | The opening, which names only liars and stations that are away |

**Every `latest` was also compared with the newest reading that any client already held**. Of 311,226 answers, 2,541 were older:

| Answers | Cause |
|--:|---|
| 1,559 | The server was out, or no member |
| 317 | Due, but hoarded past the bounds (above) |
| 5 | Due, and signed late (above) |
| 489 | Not yet due, and a liar had shown it first |
| 96 | Not yet due, and under 100 ms on its way |
| 75 | Not yet due. Beside a lying witness, honest servers, mostly witnesses, had it up to 1.9 s after others, within P17's time |

**The judge was read again.** What it could not see then:

- It never judges a stream's `unknown` against the saved readings. Judged so afterwards, these records have such events only past the bounds, or from a clock that was ahead. A metered station shows it within them (bug 117).
- It checks the signatures of alerts and of the CSV, but not that each is whole, nor that the first reading at a stage raised the alert (P66, P67). It never asks for the hydrograph.
- A stream whose headers never come leaves no line in the record.
- The record omits a step of a clock that is already wrong, as before.
- Its dam is never behind a source that starts with an old clock (bug 136), nor fed replays while its own is behind (bug 21). No scenario has the shipped cache (bug 134), or a command on a wrong clock that reads (bugs 137, 138).

The judge has since been made stricter. It judges a stream's `unknown`, and the record has streams without headers and every step of a clock.
Three excuses are narrower: that of a reading that is overtaken (P4, bug 55), of a clock that is behind (P3, P12, P22, bug 16), and of an old roster, which a pause or a restart no longer excuses (P26, bug 15).
Four more breaches are planted, one for the streams and one for each of those excuses. The README lists the other blind spots.

## a17cbe6, seed 137; 8ea08ce, seed 139

All 61 scenarios each time, on six shared cores, with that stricter judge. It saw 44 of 44 planted breaches both times, and neither it nor the rig was changed between the runs.
Every promise was exercised that the list does not leave to a test. No breach is put down to a busy machine. The change to `status` that followed, 9c0d1b0, was not run.

| Commit | Minutes | Epochs | Answers | Broken within the documents' conditions |
|---|--:|--:|--:|---|
| a17cbe6 | 18 | 15,112 | 1,369,267 | P72 |
| 8ea08ce | 14 | 15,073 | 1,416,591 | None |

**P72.** In `real-faults`, servers that had woken from a pause left three questions for `roster` unanswered for the client's 7 s. The fix of bug 15 held them for two periods, which is 10 s.
5e6ab35 cut that wait to 1.5 s. In the second run that scenario had 65 such questions, and the slowest took 1.53 s.

Broken by their plain words only, in both runs: P1 to P5, P7, P11, P13, P16, P17, P22, P24, P26 and P59. Where there are two figures, each run has one.

| Promise | What it took | Known issue |
|---|---|---|
| P1, P7 | Two lying witnesses: two readings in 17 and 17 epochs | 63 |
| P7 | Two or more witnesses out, in the epoch or in the two before: 43 and 54 epochs | 63 |
| P3 | Too few witnesses up: a station that had left said `unknown`, 16 and 23 times | 63 |
| P2, P5 | Liars, and honest stations out past the bound: 52 and 53 readings out of range | 59 |
| P3, P17, P24 | Hoarders or absent holders, past the bounds: `unknown`, or an older `latest` | Their opening |
| P4 | Stations out past the bound: one reading in each run was first published after a later one. The first was beside a lying witness, and the second was held up for over three periods | 55 |
| P7, P11, P13, P16 | The disks of half the stations and two witnesses: the key was lost | 61 |
| P7 | Silent liars in a steep flood: 10 and 10 epochs | 60 |
| P26 | Stations that were cut off across a swap gave the old roster | 15 |
| P22, P59 | A server's or a dam's clock ahead | 40, 21 |

One breach is in no known issue. In the first run's `real-liars`, with nobody out, a station that had left said `unknown` of a saved reading to two questions, 0.4 s after its deadline (P3).
It had erased its share some 50 ms before, and gave the reading 10 ms later. The second run did not show it. It is [bug 154](../bugs/orders/bug-154-leaver-not-told.md), which has been fixed since.

Neither run showed the late `latest` of bug 141, or the old roster from a slow clock, which seed 131 had.

## cfdc19a, seed 149

All 61 scenarios, in 19 minutes on five cores: 15,090 epochs and 1,459,504 answers. The judge saw 44 of 44 planted breaches. The list still has all 77 rows of the saved one word for word.
Every promise was exercised that the list does not leave to a test. No breach is put down to a busy machine.

- Broken within the documents' conditions: none.
- Broken by their plain words only: P1 to P3, P5, P7, P11, P13, P15 to P17, P22, P24, P26 and P59.

| Promise | What it took | Known issue |
|---|---|---|
| P1, P7, P11, P15, P17 | Two lying witnesses: two readings in 16 epochs, and one signed epoch called `missed` | 63 |
| P7 | Two or more witnesses out, in the epoch or in the two before: 48 epochs | 63 |
| P3, P17 | No witness up: `unknown` at a station that had left, 27 times, and at stations that came back first, 22 times | 63 |
| P2, P5 | Liars, and honest stations out past the bound: 51 readings out of range, and 136 signed with too few honest stations | 59 |
| P3, P17, P24 | Hoarders or absent holders, past the bounds: `unknown`, or an older `latest` | Their opening |
| P7, P11, P13, P16 | The disks of half the stations and two witnesses: the key was lost | 61 |
| P7 | Silent liars in a steep flood: 10 epochs | 60 |
| P26 | Stations that were cut off across a swap gave the old roster, twice. One whose clock was 3 s ahead gave the next too soon, twice | 15, 40 |
| P22, P59 | A server's clock ahead, or a dam's wrong either way | 40, 21 |

One kind still goes beyond the words of the known issues, as with seed 131. Their opening excuses `unknown` while only liars and stations that are away hold the reading.
In `liars-hoard`, `real-liars`, `open-epochs` and both `hoard-and-*`, a running honest relay held it while stations said `unknown`. In `blackouts` one relay held it and the other did not. All were past the bounds.

**Two excuses were wider than the known issues**, and are now narrower. A full or stalled disk excuses no old roster (P26). A clock excuses a short range only as it does a 404 (P23).
The same records were judged again, and no verdict changed.

**Further faults** were then tried on the same rig and commit, in 47 runs with seeds 149 to 167. Their scenarios are not part of the check. Three things broke that no known issue names.

| Promise | What it took | What happened | Without the trigger | Now bug |
|---|---|---|---|---|
| P3, P16, within the documents' conditions | A station that has left is paused or off while all four witnesses are replaced, or is emptied afterwards | `unknown` from then on, in 7 runs of 7. It asks only the witnesses that it knows, and not its `relays` | With three replaced, all held | [169](../bugs/orders/bug-169-leaver-without-witnesses.md) |
| P26, within them by the narrower excuse | The disks of a relay, a station and a witness stall across a swap | The old roster with status 200, while `/healthz` was 503, in 2 runs of 2. Known issue 15 names only a cut or a pause | Held | [15](../bugs/recovery/bug-15-old-disks.md), open |
| P3, by its plain words | A station that has left has 55 secrets to wipe at a `retire` | `unknown` of a saved reading, 0.4 s after its deadline, in 3 runs of 3. It is no peer any more, and fetches only once all are wiped. The untraced breach of seed 137 looks the same | With five secrets, it held | [154](../bugs/orders/bug-154-leaver-not-told.md) |

These broke nothing else within the documents' conditions:

- Power cuts that lose or tear what was not synced, in the founding, in swaps, among liars and as a reading arrives. A preloaded library kept a copy of each file and directory at each sync.
- Syncs that are slow or fail, single files that are missing or old, restarts within moments of a start, and pauses of 10 to 900 ms on every node.
- Five, six and seven witnesses, the last with two that lie. Swaps in three reaches, and among metered stations.
- Links that work one way or lose large packets, and relays that reach only one honest witness and a liar.

At the end of most of those runs the CSV, the hydrograph's crest and the first alert of each stage were compared with the relay's readings, and held (P66, P67).
One run with failing syncs is void. `swap` had restarted two newcomers, and the rig took them for dead. The scenario then spared newcomers, and held with seed 151.

## 23fefc2, seed 173

All 61 scenarios, in 18 minutes on six shared cores: 15,147 epochs and 1,418,798 answers. The judge was not changed, and saw 44 of 44 planted breaches.
Every promise was exercised that the list does not leave to a test. No breach is put down to a busy machine.

- Broken within the documents' conditions: none.
- Broken by their plain words only, as with seed 149: P1 to P3, P5, P7, P11, P13, P15 to P17, P22, P24, P26 and P59.

| Promise | What it took | Known issue |
|---|---|---|
| P1, P3, P7, P11, P15, P17 | Two lying witnesses: two readings in 15 epochs, and two signed epochs called `missed` | 63 |
| P7 | Two or more witnesses out, in the epoch or in the two before: 45 epochs | 63 |
| P3, P17 | Too few witnesses up: `unknown` at a station that had left, 10 times, and at stations that came back first, 46 times | 63 |
| P2, P5 | Liars, and honest stations out past the bound: 52 readings out of range, and 161 signed with too few honest stations | 59 |
| P3, P17, P24 | Hoarders or absent holders, past the bounds: `unknown`, or an older `latest` | Their opening |
| P7, P11, P13, P16 | The disks of half the stations and two witnesses: the key was lost | 61 |
| P7 | Silent liars in a steep flood: 10 epochs | 60 |
| P26 | Stations that were cut off across a swap gave the old roster, 4 times | 15 |
| P22, P59 | A server's or a dam's clock ahead | 40, 21 |

Two kinds went beyond the words of the known issues at that commit. Both were past the bounds.

- P5. Row 59 asks for as many lies as honest reports. Fewer liars can make up the quorum: 14 did beside 15 honest stations, and 8 beside 14.
- P3, P17. In `liars-hoard` a running station that had left held the reading while members said `unknown`, as with seed 131. The opening names only liars, relays and stations that are away.

## b07ca83, seed 179

All 61 scenarios, in 18 minutes on six shared cores: 15,112 epochs and 1,411,812 answers. The same judge saw 44 of 44 planted breaches.
Every promise was exercised that the list does not leave to a test. No breach is put down to a busy machine. This run does not have ad6def2, which followed.

- Broken within the documents' conditions: none.
- Broken by their plain words only: P1 to P5, P7, P11, P13, P16, P17, P22, P24, P26 and P59.

The causes were those of seed 173, the two kinds beyond the known issues' words included, with two differences. The two lying witnesses got no signed epoch called `missed`.
And in `open-epochs` one reading was held up for over three periods, and first published after a later one (P4, known issue 55), as with seed 139.

## ad6def2, seed 181: a failed run

This is from notes. The record is lost, and the other verdicts are no longer known.

- Broken within the documents' conditions: P19, 12 times, and P21, twice.

In `witness-clocks-ahead` one `unknown` event was recorded about 24 ms late on 14 streams. Meanwhile w1, whose clock was a day ahead, sent 43,239 events down one stream, and the recorder stalled for 143 and 151 ms.
Eight more runs of that scenario, on older and newer code, did not repeat it. They excuse nothing.

**The recorder can make just that breach.** It is one process, and notes an event's time when it gets to it. It read all that one stream had buffered, thousands of events, before it turned to any other.
A server sends `unknown` 750 ms after the deadline, which leaves 250 ms. The two stalls are longer together, and the 14 streams are as many as the ten stations and two relays keep open.

To test that, the four witnesses' clocks were put a day ahead for over 25 epochs, and a stream was resumed at w1 just before `unknown` was due. A second process took the kernel's time of each packet on its way to the recorder.
In three epochs of each run a station was secretly paused until 1,010 ms, so that one event was truly late. Each row is one run on ad6def2, with over 350 other `unknown` events. All those were sent within 758 ms of the deadline.

| Recorder | Its core | Longest from packet to record | Wrongly called late | Truly late, and seen |
|---|---|--:|--:|--:|
| As it was | No busy loop | 93 ms | 0 | 3 of 3 |
| As it was | Shared with three busy loops | 415 ms | 41, in 3 epochs | 3 of 3 |
| Mended | No busy loop | 3 ms | 0 | 3 of 3 |
| Mended | Shared with three busy loops | 14 ms | 0 | 3 of 3 |

When another process read the same flood, the old recorder had every event by 757 ms. So the flood holds up the reader, and no station or relay.
The lost run had no packet times, so for that run itself this is an inference, and it stays a failed one.

**The mend.** The recorder now lets the other streams have their turn after each chunk. No limit, excuse, scenario or request was changed, and a time is still noted after the event has come, never before.
A flood is read more slowly for it: on the shared core, 4 of 12 were closed after 33,000 to 41,000 events, where the old recorder had read all.

**Checked by somebody else.** The old recorder was wrong, and the new one is as strict, since it notes no time before its event has come. The two records from the shared core were counted again, and give the table's rows. The experiment was not run again.

**The flood itself** is known issue 40: a stream that resumes at a server whose clock is ahead says `unknown` of every epoch up to that clock, and a day has 43,200 of 2 s.
Row 40 covers each such event, but speaks of a 404, and names neither streams nor their number. [guarantees.md](../../docs/guarantees.md#what-a-servers-answer-means) names the streams.

## cae046e, seed 191

The product is that of ad6def2. All 61 scenarios, once, in 18 minutes on six cores: 15,100 epochs and 1,491,069 answers. The recorder was not yet mended. The same judge saw 44 of 44 planted breaches.
Every promise was exercised that the list does not leave to a test. No breach is put down to a busy machine.

- Broken within the documents' conditions: none.
- Broken by their plain words only, as with seed 173: P1 to P3, P5, P7, P11, P13, P15 to P17, P22, P24, P26 and P59.

| Promise | What it took | Known issue |
|---|---|---|
| P1, P7, P11, P15, P17, P24 | Two lying witnesses: two readings in 15 epochs, and two signed epochs called `missed` | 63 |
| P7 | Two or more witnesses out, in the epoch or in the two before: 48 epochs | 63 |
| P3 | Too few witnesses up: `unknown` at a station that had left, 36 times | 63 |
| P2, P5 | Liars, and honest stations out past the bound: 52 readings out of range, and 165 signed with too few honest stations | 59 |
| P3, P17, P24 | Hoarders or absent holders, past the bounds: `unknown`, or an older `latest` | Their opening |
| P7, P11, P13, P16 | The disks of half the stations and two witnesses: the key was lost | 61 |
| P7 | Silent liars in a steep flood: 10 epochs | 60 |
| P26 | Stations that were cut off across a swap gave the old roster, twice | 15 |
| P22, P59 | A server's or a dam's clock ahead | 40, 21 |

Each breach of P3, P17 and P24 was traced to those who had served that reading. Outside the rows of issue 63, none was an honest member that was running and in touch.
The known issues now have words for both kinds that went beyond them with seed 173. `docs/guarantees.md` still asked for as many lies as honest reports to break P5, and now agrees with row 59.

## ad6def2, seed 181 again, with the mended recorder

This tests the mend, and does not undo the failed run. All 61 scenarios, once, in about 19 minutes on six cores: 15,111 epochs and 1,500,293 answers.
Every promise was exercised that the list does not leave to a test. P19 held 69,096 times, and P21 16,867 times.

- Broken within the documents' conditions: none.
- Broken by their plain words only: P1 to P3, P5, P7, P11, P13, P16, P17, P22, P24, P26 and P59.

The excuses were those of seed 191, with two differences. The two lying witnesses got no signed epoch called `missed`. And in `swaps-in-a-storm` a station that the rig had put out gave the next roster early, once, as in known issue 40.

**The check itself then failed,** after its verdicts. To plant P20's breach it needs a stream that resumed at a relay, and the last 25 s of `calm` happened to have none. It now looks back 100 s.
The records of `calm` from this run and from seed 191 were judged again, and the judge saw 44 of 44 planted breaches in each.

**Checked by somebody else.** The old search finds no stream in this run's record. The new one plants the same breach, which the judge sees in both records, and a judge without its check of resumptions fails it.

## 07e3019, seed 193

All 61 scenarios, once, in 18 minutes on six shared cores: 15,091 epochs and 1,475,994 answers. The judge was not changed, and saw 44 of 44 planted breaches. The list still has all 77 rows of the saved one word for word.
Every promise was exercised that the list does not leave to a test. No breach is put down to a busy machine. The recorder's longest stall was 210 ms, apart from the three outages that are skipped.

- Broken within the documents' conditions: none.
- Broken by their plain words only: P1 to P3, P5, P7, P11, P13, P16, P17, P22, P24, P26 and P59.

| Promise | What it took | Known issue |
|---|---|---|
| P1, P7 | Two lying witnesses: two readings in 17 epochs, and 6 epochs not signed in time | 63 |
| P7 | Two or more witnesses out, in the epoch or in the two before: 47 epochs. For 11 of them their clocks were ahead, which counts as lying | 63 |
| P3, P17 | Too few witnesses up: `unknown` at a station that had left, 23 times, and at two stations that came back first, 15 times | 63 |
| P2, P5 | Liars, and honest stations out past the bound: 51 readings out of range, and 165 signed with too few honest stations | 59 |
| P3, P17, P24 | Hoarders or absent holders, past the bounds: `unknown`, or an older `latest` | Their opening |
| P7, P11, P13, P16 | The disks of half the stations and two witnesses: the key was lost | 61 |
| P7 | Silent liars in a steep flood: 10 epochs | 60 |
| P26 | Stations that were cut off across a swap gave the old roster, 15 times. One whose clock was 600 s ahead gave the next 0.3 s early | 15, 40 |
| P22, P59 | A server's or a dam's clock ahead | 40, 21 |

Each breach of P3, P17 and P24 was traced to those who had served that reading. Outside the rows of issue 63, none was an honest member that was running and in touch.
Each of P22, P26 and P59 was compared with that node's cuts and clock. No breach goes beyond the words of the known issues.
The scenarios are those of seed 191. None was added for the fixes since, so this run shows only that they broke nothing that it sees.

## The judge after abstention, the present and orders

The judge was changed by somebody who wrote none of those changes, from the contract and the documents.

| Excuses removed | Allowed, because the contract or a document now says so |
|---|---|
| Lost disks beside a liar (P15 and all that rests on it) | 503 for `roster`, and `unknown` for an open epoch, only at a server that is out or without three witnesses up |
| A server's clock (P3, P12, P20, P22, P23, P26) | A dam's age may be too high by 250 ms, where 5 ms was allowed. The figure is the check's own. Quality 4 has no age |
| A cut, for a wrong roster (P26) | A stuck or drifting gauge may be `not judged` on the first page, so `bad-gauges` runs 15 epochs longer, to its second |
| A dam's clock (P56 to P59) | A page may list as undecided an epoch that was open at a recovery |
| A reading that was held up, or one witness out (P4) | Two excuses, which still count as breaches of the plain words: `/healthz` until that page, and an alert repeated in `blackouts` |

P93 to P98, eleven scenarios and eight planted breaches are new. It was suggested that a cut of the relays must part them from each other too. It need not, since they are only cut off together.
One check of the rig's own, that a stepped clock shows in the `Date` header, now counts from the question, since a slow answer failed it.

| Commit | Seed | What ran | Broken within the documents' conditions |
|---|---|---|---|
| 3bcfbbe | 211, 212 | 35 and 15 scenarios. By mistake 30 ran at once on busy cores, and the first run was stopped | Many promises of time, with the recorder stalled for up to 9 s, and order after missed deadlines. No signed epoch was denied. Two pages seemed false (P50) because only the export had seen some of their readings. Finds 1 and 2 |
| bed7a1e | 213 | 16, on clocks, marks and the dam | Finds 2 to 4. A swap failed, because a new scenario cut off the command. With every clock set back, ended epochs were 404 or not answered, which is past the limits |
| 5464c6f with the orders | 214 | 28, on orders, recovery and an upgrade from eeadbe5 | Finds 5 and 6. Three faults of the check: a scenario guarded the leaver whose swap was to block the next, the judge knew no recovery, and the planter met a new kind of signature. The new field `vacant_seats` counted as a second roster across the upgrade. A wrong `confirm-clock` had the future signed, as documented |
| f6c3a92 | 215 | 17 | None. One did not end, by a clash of file names in the scenario |
| f6c3a92 | 216, 217 | `recover` as at real sites, among 14 liars; and find 2's scenario | Find 7. Then only the epochs that were open at the recovery, since that run ended before their page |
| f6c3a92 | 223 | **All 71:** 16,924 epochs, 1,575,983 answers | None. 52 of 52 planted breaches were seen |
| dd64a83 | 218 | 8, with 114 losses of three or four witnesses' disks, aimed at their locks | None |
| dd64a83 | 227 | **All 71:** 16,945 epochs, 1,373,448 answers | **P19,** for one epoch of `long-outage`: see below. 52 of 52 planted breaches were seen |

The runs up to seed 218 included scenarios that were written for one trial, and not kept.

| Find | What was seen | Outcome |
|---|---|---|
| 1 | A station that had left, and reached no witness, refused a range that ended in the future | Fixed |
| 2 | A jump of every clock, between a start and the first outcome, went unnoticed. Readings were signed for the future, and 1,800 epochs marked missed ahead | Fixed. `all-clocks-jump-in-an-outage` |
| 3 | Streams that had run a day ahead seemed to end 14 s late | A wrong guess: the recorder was still reading 43,000 events from each of 16 streams. `all-clocks-jump` now jumps by an hour |
| 4 | A renewal that was dated by a fast clock stayed first in the feed, above a later flood warning | Fixed, but not tried again here |
| 5 | All four witnesses were emptied just after a tick, and kept their marks. That epoch stayed `unknown`, and no page came | Fixed by a spare copy of the locks. With seed 227, `witness-disks-as-they-lock` fails on f6c3a92 and passes on dd64a83 |
| 6 | After a recovery, new and restarted servers are unhealthy until the next page | Stated in `docs/recovery.md` |
| 7 | A witness that is emptied forgets its countersignature, and `recover send` waited for that in silence | To countersign again ends the wait, as `docs/recovery.md` now says |

**P19 with seed 227.** After the outage, 16 streams resumed 8,640 epochs back, and one epoch came 0.5 s late on all of them, in the same 10 ms.
The recorder had been reading their 138,240 old events without a break for 8.7 s, against 5.5 s with seed 223. Other streams of the same servers had that epoch 1.9 s or more before it was due.
Two other runs were being judged on the same cores at about that time. So the recorder is the likely cause. The run still counts as failed, and neither the scenario nor the judge was changed for it.

## 1157deb, seed 229, and 743980b, seed 233

Seed 229 ran all 72 scenarios, 18 at once on ten cores: 17,015 epochs and 1,404,299 answers. Seed 233 ran 17 with cuts, swaps and lists, and a copy of `long-outage`. **Neither passed.**
Each failure was traced to the check itself, and none of the three is mended yet.

| Failure | Evidence | What would mend it |
|---|---|---|
| P19 in `long-outage` and its copy: up to two epochs, up to 2.3 s late, on the 16 streams that resumed 8,640 epochs back | Nothing else was being judged, so that guess about seed 227 was wrong. In the copy, `curl` read the same replay from a relay, a witness and a station in 174 to 298 ms, while the recorder took about 8 s. eeadbe5 fails in the same way (seed 234) | Have the recorder note when bytes arrive, and parse them afterwards |
| Seed 229: the judge saw 51 of 52 planted breaches | P20's was planted in a stream that resumed before `first_epoch`, where it is no breach | Choose a later stream. A copy that does so gave 52 of 52 on that record |
| Seed 233: P46 in `operator-mishaps` | The scenario compares the bytes of a file of rosters. A roster now travels with witnesses' signatures, and in a trial (seed 235) four witnesses gave four different byte strings for one chain. The failed run's file was not kept, but its 719 answers for `roster` show one content for each generation | Compare the rosters, and not their bytes |

With seed 229, P1 to P3, P5, P7, P11, P13, P15 to P17, P24 and P29 were broken by their plain words only. P1 and P15 took two lying witnesses.
P22, P26 and P59, which seed 193 broke, held in all three whole runs.

## The check after the witnesses' agreement

It was changed by somebody who wrote none of the agreement, the reports or the fleet.

| Fault of the check | Mend |
|---|---|
| P19 in `long-outage` | The recorder notes events as they arrive, and the judge parses them. The limit is as it was |
| P46 in `operator-mishaps` | Rosters are compared without the witnesses' votes and round. The cause is now seen: with seed 252 the two files differed in those bytes alone. Ten tries in a row on a small reach had not shown it |
| P20's planted breach | It goes into a stream that resumed after `first_epoch`, and carried the next epoch |

| Earlier allowance | Verdict |
|---|---|
| 503 for `roster`, or `unknown`, without a quorum | Kept: the contract says so |
| A dam's age 250 ms too high | Kept: `docs/dams.md` allows a question's way to the witnesses. The figure is still the check's own |
| `not judged` on the first page | Kept: `docs/reputation.md` says so |
| `/healthz` after a recovery | Narrowed to servers that have started since, as in `docs/recovery.md` |
| Any repeated alert in `blackouts` | Removed. A warning may be repeated only if that relay said `unknown` of an epoch between the two. The wide excuse would have hidden find 1 |

Two allowances are new. P2 is held only to the tolerance if two witnesses lie and fewer than two honest ones are up, as the agreement's design says. `three-lying-witnesses` shows it: 14 of 33 readings were out of range, each within its `bound_mm`.
And an alert gets the documented 4 s more, if its relay lacks one of the two epochs before the reading. P99 to P103, eight scenarios and twelve planted breaches are new.

| Commit | Seed | What ran | Broken within the documents' conditions, as the judge knows them |
|---|---|---|---|
| 0c82874 | 241 | 5 | P99 to P101, which that build lacked. P87, because the check did not know the 4 s |
| b0f028b with the reports | 242 | 4 | P52: a new scenario emptied six of ten stations and three witnesses, which loses the key. It now takes four stations at most. One planted breach was not seen, because the planter did not sign CSV rows again |
| da70b1b | 251 | Stopped after a minute, since other work filled its cores | Not judged |
| da70b1b | 252 | **All 80:** 17,735 epochs, 1,962,856 answers | **P68, P100 and P101:** finds 1 to 3. The judge also wanted a report from a station without a sensor, three times. 64 of 64 planted breaches were seen |
| da70b1b | 253 | 8 written for one trial: more liars in mid-epoch, and broken settings reloaded in a flood | Finds 4 to 6 |
| 788965e with the mends | 254 | 11, and three lying witnesses among 14 liars of three kinds | P33, twice: three lying witnesses let no reading be signed, which is past its conditions |
| ca48c3e | 257 | **All 80:** 17,787 epochs, 1,945,193 answers | **P102:** find 7. 64 of 64 planted breaches were seen |

| Find | What was seen | Outcome |
|---|---|---|
| 1 | A restarted relay repeated a flood warning. An alert held its reading's `bound_mm`, and the kill had taken the reports | Fixed |
| 2 | `reports` listed a newcomer beside the old voucher: for a moment after a swap, and for good at a relay that had missed a whole roster | `epochs/{e}/reports` leaves out what its voucher cannot prove. A range of `reports` still has such reports, since relays copy from it |
| 3 | While a reach waited for `confirm-clock`, `history.csv` gave 200 without the ended epochs | Fixed: they are `unknown` |
| 4 | All three honest witnesses were rolled back beside a hoarding one, just after a reading. Two gave the epoch before as `latest` for 0.55 s (P12) | Open. Every witness was faulty. The judge was given no excuse for it |
| 5 | Among `plead` liars and a lying witness, a witness was emptied together with two stations. Their shares never came back, no new sharing was made, and further losses took the key | Two witnesses had lost or withheld the parts, which is a limit. `docs/guarantees.md` now says that it can cost the key |
| 6 | In that run `basin fleet` twice counted stations without a share as `ok`, for one answer just after they restarted | Open |
| 7 | Two flooding liars were still `late`, and not `offline`, 4.1 epochs after they were killed. By 6 epochs they were `offline`. The margin was right | Open. It was not load: two others that died with them were `offline` in time. The likely cause is that witnesses date a queued message when they read it |

The mends of finds 1 to 3 are the checker's own, so nobody else has checked them. Each has a test in `crates/relay/tests` that fails without it.
Both whole runs broke P1 to P3, P5, P7, P11, P13, P16, P17, P24 and P29 by their plain words only.

## The check after the savings of bytes, syncs and work

It was changed by somebody who wrote none of them. P104 to P113 and the six scenarios of `savings.py` are new. The builds had no LTO.

| Commit | Seed | What ran | Broken within the documents' conditions |
|---|---|---|---|
| a8683de | 263 | 4 | None |
| b4398f3 | 269 | **All 80:** 17,778 epochs, 1,349,649 answers. With the next row, 25 ran at once on seven cores, which was too many | **P1 and P33,** and P7, P19, P21, P22, P26 and P59 for lateness, in ten scenarios. The judge failed on one record (find 4), and the planter failed |
| b4398f3 | 271 | The six new ones | **P43:** find 1. P7, P19, P22, P26, P72 and P102 for lateness, with the recorder stalled for up to 7 s |
| b4398f3 | 269, 271 | The twelve that had failed but for find 1, again, on less busy cores | **P12:** find 3 |
| b4398f3 and 689981e | 277 | A trial: three lying witnesses with 3% loss, on near and on far links | b4398f3: none in 256 epochs. 689981e: P1 in 2 of 263 |

The second runs look for causes, and do not undo the failed ones. No whole run has had idle cores, or the mends below.

**P1.** `three-lying-witnesses` had two readings in four epochs, all while the cores were full. In the three that were examined the recorder stalled for more than Δ, again and again.
So the stations were most likely further than Δ/2 from the one honest witness, which is a limit. That is an inference, since the record has no packet times. **P33:** `real-stalls` never founded in the same minutes. All its packets pass through one Python process.

| Find | What was seen | Outcome |
|---|---|---|
| 1 | Among three pleaders, a station that was emptied during each of nine swaps got no ninth share in 60 s | Its fifth plea had to wait an hour, and that rule is gone. The scenario was not run again. Later pleas can still wait over a minute, which is a stated limit |
| 2 | By reading the code: on a path with a round trip under 15 ms, an echo was neither repaired nor resent | Fixed |
| 3 | A station was rolled back in the last epoch of a page. It called itself caught up, and its `latest` was one behind until the deadline | Fixed. A welcome began after the newest page, though that page's last epoch was open |
| 4 | 0.2 s after its start on an empty disk, a relay gave reports without a voucher | Open. The API's description allows it. The judge counts it against P100's plain words, and excuses it only during a start |
| 5 | The planter took a short stream for the long one | Mended. The judge then saw 64 of 64 planted breaches in that record |

Finds 2 and 3 were mended by the checker, and nobody else has checked that. A run was said to have lingered after its summary. None of these did, so nothing was changed for it.

`scripts/campaign basin-plead --seed 281` ran twice on eight cores, with the mends of finds 1 and 2. Beside a build and the judge, three of 32 reaches had no key after 90 s. Alone it passed: 944 readings, and none of the 864 owed epochs was late.

**The benchmark's wrong answers.** Three small basins were starved by stopping their processes for seconds at a time, one of them on 689981e. All 18 breaches of "answers follow the API" were the 503 for `roster` that the contract prescribes.
Three runs on `field` had none, so for the earlier ones that is an inference. Such an answer now breaks a rule of its own, under the same conditions. The campaign and `--strict` fail on it as before, and the benchmark counts it as late.

**The tests that had changed** since 689981e were read against their earlier forms. Those of lockout, reflection and unacknowledged packets are untouched. `a5_c4_…straddle…` keeps all its old epochs and assertions.

| What had been lost | What restores it |
|---|---|
| `plead` cheated in every plan, and now in two at most | The simulator can form the old gang, and one test does |
| The simulator's judge of A6 took an echo to leave at once | It counts from when the echo leaves |
| A station had 6.2 s to find a restarted witness, for 1.2 | One that awaits a signature has 1.2 s again. An idle one keeps 6.2, by design |
| The tests of partitions and new addresses had no idle station | They have both kinds |
| A report without a repair had no time limit | It has 2Δ |

## The check after the last fixes

It was run once, by somebody who wrote none of the code, and who changed neither the judge nor a scenario. The build has the mends above.
28 scenarios ran at once on 20 cores, for 12 minutes. The tests of `interop/` shared the machine for the first half.

| Commit | Seed | What ran | Broken within the documents' conditions |
|---|---|---|---|
| 20a902b, with the binaries of fdb4361, whose Rust is the same | 307 | **All 86, each to its end:** 20,001 epochs, 2,231,182 answers, 1,916 kills, 589 lost disks | None. 64 of 64 planted breaches were seen |

6,992 epochs were signed. Most of the others lie in outages that the scenarios skip. The recorder stalled for more than 250 ms six times.
Sixteen promises are left to the tests that `PROMISES.md` names, which this run does not include. All the others were exercised.

The exit status was 1: P1 to P3, P5, P7, P11, P13, P16, P17, P24 and P29 broke by their plain words only. Each kind of breach had been seen on seed 252 or 257, with the same excuse.
Most are answers that were late or missing. These are not:

| Promise | What was seen | The condition that had failed |
|---|---|---|
| P1 | Two readings were signed, in 9 epochs of `two-lying-witnesses`. `three-lying-witnesses`, which failed on seed 269, had no such epoch | Two witnesses lied, with stations out |
| P2 | 82 readings were outside the honest range, 51 of them in `real-past-the-bound` | Too many stations lied or were out |
| P2 | So were 13 of the 37 readings of `three-lying-witnesses` | Too few honest witnesses were up |
| P5 | 132 readings were signed though too few honest stations could be reached | Liars made up the quorum |

In `half-the-disks` the reach never signed again, as on those seeds: half of the stations and two witnesses lost their disks together.
One run without a breach does not close the finds that are open above, since they depend on timing.

## The check after the fixes for correctness

It ran on 9688b177. The checker wrote none of the fixes, and changed no judge, scenario or seed. Each run was made once.

| What ran | Result |
|---|---|
| The finders' scripts | 121 of 122 were right. The other is a known issue: three lying witnesses get two readings signed while the honest one stalls |
| Three basins of 5, 7 and 30 stations under load, seeds 9101 to 9103: 36,432 requests, 661 faults | No second reading, level out of range or order, false `missed`, lost reading or changed key. The breaches are below |
| An upgrade of the release's calibrated basin, in a flood | Old outcomes, counts of reports and bounds were unchanged. Each reach missed one epoch |

| Promise | What the record shows |
|---|---|
| P3 | Stations said `unknown` of a saved reading while cut off, not yet seated, or just back from a cut or a lost disk |
| P24 | Servers gave an older `latest` during or just after a cut |
| P5, P26, P32 | With too many witnesses out, `missed` came late, and `roster` and `latest` were refused. Two questions about an epoch still to come waited over a period and 1 s |
| P72 | Two witnesses stopped on full disks |
| P99 | A relay that was being paused gave two readings without a bound |

After the upgrade, a station that had left under the release called the new rosters false. A new witness's backup had no outcome for the missed epoch, which no page covered yet. The same script shows both on ee046f12.

Four more basins had not ended when this was written. One had signed two levels up to 392 mm out of range, with 27 or more stations lying or out. That is a known issue.

**`scripts/promises --seed 5183`** ran all 86 scenarios, 22 at once on 11 cores, and saw 64 of 64 planted breaches.

- **P102 broke within the documents' conditions.** In `liars-flood`, one answer of `fleet` had two absent stations as `late`, and not `offline`. Seed 257 showed the same. It was not traced.
- P1 to P3, P5, P7, P11, P15 to P17 and P24 broke by their plain words only. Beside two lying witnesses, six epochs had two readings, and one signed epoch was called `missed`.
  74 readings were out of range with too many stations lying or out, and 13 beside three lying witnesses. Liars made up the quorum of 133.

## Brackets, order, five witnesses and rebuilding

Somebody who wrote none of the product added P114 to P123 and five scenarios, and gave the rig five witnesses unless a scene needs four. The rows that changed say so.
Two excuses went: order beside a lying witness or without a quorum, and a key that is lost with emptied data directories. None was added. Beside a witness that lies or is gone, the rig runs `basin vouch` where `fleet` asks.

**Seed 6101** ran 68 of the 91 scenarios: 45 runs on 15538fa9 and 24 on 23070ee6, with 17,022 epochs and 1,091,000 answers. Up to 27 ran at once on six cores, and the recorder stalled for over 250 ms 455 times.
No answer was wrong and nothing was lost within the documents' conditions. P114 to P121 and P123 held by their plain words, and so did P4.

| Broken within the documents' conditions | Scenario | Cause |
|---|---|---|
| P28 | Nearly all | The reports of an epoch whose outcome was `unknown` could be cached for a second. 63e19b3f mends that |
| P49, P51, P52 | `witnesses-restart-behind-nat` | Beside a silent witness, restarted witnesses waited for `basin vouch`, and no page was signed. `fleet` never said so, because it quoted only each node's first warning, which was about slow reports |
| P19, P21 | `blackouts`, `two-witness-disks`, `open-epochs` | 52 events were recorded late. Each example that was read came during a stall of the recorder that was longer than its lateness |
| P7, P22, P26, P102 | `real-stalls` | For some seconds no server reached a quorum of witnesses, so one epoch was late and the next was missed. All packets there pass through one process of the rig, whose cores were saturated. That is the likely cause, and the record cannot prove it |

P1 to P3, P5, P7, P16, P17, P24 and P102 also broke by their plain words only. Two readings were signed in three epochs, beside two lying witnesses of four. Two of five got none.
`real-past-the-bound` again had 51 readings out of range. Beside those, as beside all the others, no dam called a level good that was over 100 mm off.
The planting of breaches stopped on a mistake in the new part of the judge, which was then mended. On the same record the judge then saw 75 of 75.

**Seed 6203** ran 28 scenarios at once on 12 cores, on 3ce3e1f8: 2,470 epochs and 716,692 answers, with three stalls of the recorder.
They include the five new ones and each in the table above, and none of that table's breaches came again. f46faac8 had mended the hidden call for a keeper.

- P29 broke within the documents' conditions, in `full-disks`. Witnesses rightly said that their disks of 16 MB would be full within a week. The rig now makes more room when it frees a disk, and the demand is as it was. A shorter scene of the same faults then held.
- P2, P3, P5, P7, P17 and P24 broke by their plain words only, with too many stations lying or out, or too few witnesses up. 27 readings were out of range.

Neither seed had `bad-gauges`, `disks-lost-among-pleas`, `sharings-missed-among-pleas`, `long-copy-beside-a-forger`, `real-faults`, `real-liars`, `real-mid-epoch`, `real-patient` or `real-pleas` when this was written.

**A day's swaps in calibrated reaches.** `day-calibrated-*` passed with each of its three strategies on 9fa1a1e5, with seed 301: every epoch was signed on time and in range.
On 433fbe22 the one with equivocating liars missed an epoch, the one whose liars stall the signing passed, and the third was not run.

## Resizing, closing, parking and notices

A model that wrote none of the product added P124 to P137 and nine scenarios. The judge now takes each epoch's thresholds from its own roster, and every scenario has a hydrologist's client.
It saw 112 of 112 planted breaches, of which 37 are new. Three excuses were added, and the documents of ba0b8a80 state each:

- Two copies of an alert may carry different valid signatures (P97). The judge verifies both.
- `fleet` may have no witness's report for an epoch after a resize (P102).
- A station that was not running when its reach closed keeps its share (P128).

All runs had four cores of a machine that others used too. None was a whole run.

| Build | Seed | What ran | Broken within the documents' conditions |
|---|---|---|---|
| ba0b8a80 | 7001 | `calm`, and eight new ones. The recorder stalled for over 250 ms 521 times | Finds 1 to 3, and many promises by lateness. P4 twice, during stalls of over 1.6 s. In `calm`, P68 and P97 in the same seconds. The lateness was not traced further |
| ba0b8a80 | 7002 | `calm`, and all nine new ones, with six stalls | Finds 1 to 8 |
| ba0b8a80 | 7003 | 16 older ones | None |
| ba0b8a80 | 7004 | 11 older ones and `starved-witnesses`, with 117 stalls | P19 and P21. Each example that was read came during a stall |
| With mends for finds 1 and 7 | 7004, 7005 | Seven runs of six new ones, with 52 stalls | Finds 2, 5 and 9. P19 and P21, mostly during stalls. P121 and P99 held |
| 4f100aa5, with mends for finds 2 and 6 too | 7006 | Both closings and `starved-witnesses`, with two stalls | Find 3 only |

| Find | What was seen | Cause |
|---|---|---|
| 1 | **Just after a start, stations and witnesses served their newest readings without `datum`** (P121). It lasted about 100 ms, and showed in most restarts of a witness with six reaches | The readings were served before the rosters |
| 2 | **A station or witness that is down through a closing, and returns after the others are at rest, never gets the last readings** (P3, P16, P17, P24, P49). Nor does a witness that is emptied then. Both say `unknown` for good, and `/healthz` is 200 (P29). The relays were whole | A node at rest answers only a position |
| 3 | A station that had been swapped out became healthy when the reach closed (P29) | Not traced |
| 4 | After the witnesses of a parked reach were restarted, it missed epochs until 18 s after a quorum served it (P7, P130). `fleet` suggested `basin recover` meanwhile | Its stations knock only every 20 s, and so do not notice a restart |
| 5 | A restarted or emptied witness parked a reach within 24 epochs of a flood. With two such witnesses the reach missed nine epochs (P129, P38) | A node saves the base, but not how long the flood is held |
| 6 | `roster` gave a closing roster up to a period before its date, and a relay then refused it for 2 s (P26) | Probably that a server with the last page asks no witness |
| 7 | After one witness's swap, a relay gave readings without a bound (P99) | Not traced here |
| 8 | After a blackout, witnesses with 258 reaches took over two epochs of 2 s to sign again (P7, P24, P26). They forgot no outcome | Probably the start of 258 reaches on shared cores |
| 9 | In `starved-witnesses`, a reading was first seen 10 s after one that is 70 epochs later (P4, P117) | The client asked for only the last 30 epochs of a gap, and nobody asked for that epoch in between. So the record shows neither order. The client now asks for the whole gap |

No resize gave a wrong level, bound or bracket within the limits, and no notice was lost or false.

**Wrong guesses.** The first judge of notices took the next epoch's notice for the last word on a crest, and held a new witness to a reach that had closed before it came.
The parking scenes began before the first crest, though a rise in the very epoch of a calibration does not count as one. They now wait for the crest.
`starved-witnesses` signs almost nothing while it starves, at a half, nine tenths or 1.3 times the CPU that its witnesses used in calm. They use about the least that a process can be rationed to, and the clients' questions count against it.
So that scene checks answers, parking and recovery, and only the scenes with too few places check who is served.

## The campaign's `long` tier, with five witnesses

Seed 4101, with builds of the test profile, on four cores of a virtual machine. Whenever it was looked at during the second half, its host took 16 to 48% of those cores.
The seven ordeals ran on a7882f4b, and the rest on 4f100aa5. **This is no pass of the tier:** of 71 scenarios, 31 passed, 23 failed, 7 were stopped for lack of CPU or time, and 10 never began.
No run that was judged lost a reading, signed two, called a signed epoch `missed` or changed the key. No scene was found to be stale, and none was changed.

| Scenarios | Result | The recorder's worst stall |
|---|---|--:|
| `control-two-readings`, `replace-all-then-empty-disks`, `swap-dead-under-hoard`, `swap-then-old-disks`, `swap-while-all-killed`, three `share-lost-under-*` and nine `led-by-*` | Passed | |
| `swap-under-` `mixed`, `plead`, `false-history`, `flood`, `bad-dealer` and `worst`. `swap-led-by-` `silent`, `selective`, `late-reveal`, `bad-leader`, `stall-signing`, `hoard`, `false-history` and `flood` | Passed | |
| All seven `ordeal-*`, at once | Late epochs and streams. In two, servers also lacked a saved reading for some seconds. Nothing was `unknown` at the end | 10 to 20 s |
| `ordeal-hoard` again, as a control, on 4f100aa5 | Late epochs and streams. The machine was no quieter, so this shows nothing | 12 s |
| The eight other `swap-under-*`, `share-lost-seven-witnesses`, `swap-three-witnesses`, `day-calibrated-mixed`, `export-and-audit` and `swap-led-by-mixed` | Late or unsigned epochs, refused rosters, slow swaps, and in some `unknown` at the end. The last one's swap gave up waiting for a share | 1 to 9 s |
| `swap-led-by-equivocate`, `swap-dead-led-by-hoard` | Not judged: the scene raised an error when an answer for `roster` had no stations | |
| `long-storm-7-mixed` | The reach had no key in time | |

The busy machine is the likely cause of each failure, since scenarios of the same kinds passed in its quieter minutes. That is an inference.
Most ordeals were late in the same few epochs, about half a minute after every node of all seven had restarted in mid-swap, and the recorder did not stall in all of those. **Run the ordeals on idle cores before trusting their time limits.**
`ordeal-mixed` signed three levels outside the honest range, in the partition in which its scene allows that: a liar makes up a quorum of four witnesses.

No other `long-*` scenario and no `replace-all-*` among liars ran to its end.
Of the `full` tier, `basin-60-epochs` started its 967 processes, and was stopped after 50 s, before any reach had a key.

## The release

[The last check](the-last-check.md) has the runs on 1fda6392, with seeds 7411 to 7413. [The checks of 0.4.0](checks-of-0-4-0.md#runs-after-the-last-fixes-to-the-core) have those with seeds 8101 and 90210.
