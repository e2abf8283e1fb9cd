# A record of b1f71a11, checked against every promise

An independent test ran the release programs of b1f71a11, unchanged, and recorded what clients sent and got back. A checker that shares no code with Basin then judged each answer by the promises' plain words.
P numbers are those of `promises/PROMISES.md`. N numbers are further promises of the manual, which that list lacks.

**No second reading, lost reading, false `missed`, level out of range or changed key was seen, and no node crashed or hung.** Reports were lost, and a duty officer was told of a stage that the river had not reached.

| Bug | What | Found by |
|---|---|---|
| [2060](../bugs/clocks/bug-2060-a-fast-clock-spoils-a-record.md) | A fast clock loses or misdates a cut-off station's crest | Reading, then a trial |
| [2061](../bugs/disks/bug-2061-stopped-witnesses-lose-a-readings-reports.md) | Witnesses that stop together lose the reports of signed readings | Runs B and E |
| [2063](../bugs/alerts/bug-2063-an-emptied-relay-tells-of-a-false-flood.md) | An emptied relay posts a false notice of a stage | Run E |
| [2062](../bugs/orders/bug-2062-a-closed-reachs-station-in-without.md) | `--without` stops a change of witnesses after a closing | Runs A, C and I |
| [2064](../bugs/serving/bug-2064-the-cache-is-behind-what-it-has-served.md) | The cache says less than it has said | Runs B, D, I and N |
| [2065](../bugs/serving/bug-2065-a-new-witness-denies-a-closed-reachs-epochs.md) | A new witness gives 404 for a closed reach's readings | Runs C and J |
| [2066](../bugs/alerts/bug-2066-a-warning-outlasts-a-lost-pin-dir.md) | A warning outlasts its flood after a lost `pin_dir` | Run A |
| [2067](../bugs/history/bug-2067-a-relay-asks-its-peer-only-once.md) | A relay does not get reports that its peer regains | Run E |

The first four have tests. The last four were seen only in the record.

## The runs

Each basin began with five witnesses, and had two relays, the shipped cache, two or four dams, an MQTT broker and the agency's receiver. Clients polled every route, followed streams and feeds, and ran `export`, `audit`, `verify`, `reports` and `fleet`.
Nodes were killed, paused, cut off, partitioned, emptied, damaged, put back and restarted. A seed fixes the draws, but not the timing.

| Run | Seed | Reaches × stations, period | Liars in a reach | Faults and orders | Seconds | Signed | Missed |
|---|--:|---|---|---|--:|--:|--:|
| A | 20601 | 2 × 30, 5 s | 5, and 2 false gauges | Within the limits. Swaps, datums, a closing | 955 | 259 | 0 |
| B | 20602 | 2 × 30, 5 s | 3 | Storms and blackouts. Datums, a closing | 950 | 199 | 131 |
| C | 20603 | 2 × 7, 2 s | 1 | Storms. A rebuild, resizes, witnesses, killed commands, a closing | 869 | 516 | 132 |
| D | 20604 | 1 × 15, 3 s | 3, and a witness | Within the limits. Swaps, datums | 929 | 307 | 0 |
| E | 20605 | 3 × 5, 1 s | None | Storms, and 102 power cuts. Swaps, datums | 736 | 1,941 | 258 |
| F | 20606 | 1 × 15, 3 s | 3 | Steps of clocks, metered stations. Swaps, datums | 711 | 235 | 0 |
| G | 20607 | 2 × 7, 2 s | None | Reinstalls, snapshots, destroyed witnesses. Four recoveries, a closing | 711 | 454 | 16 |
| H | 20608 | 1 × 30, 5 s | 14 | Slow links, faults of witnesses and relays. Swaps, datums | 698 | 134 | 1 |
| I | 20609 | 2 × 8, 2 s | 1, and a witness | Within the limits, dead gauges. Killed commands, a closing | 709 | 495 | 0 |
| J | 20610 | 2 × 10, 2 s | 2 | Within the limits, and 95 power cuts. Witnesses, a closing | 591 | 435 | 0 |
| K | 20611 | 1 × 30, 5 s | 14, silent | Honest gauges differ by over the tolerance | 421 | 25 | 56 |
| L | 20612 | 1 × 30, 5 s | 14, and two witnesses | Storms and partitions | 497 | 73 | 23 |
| M | 20613 | 3 × 5, 2 s | None | Witnesses with two places, so they park. Swaps | 470 | 303 | 395 |
| N | 20608 | As H | 14 | As H, on quieter cores | 452 | 88 | 0 |

In all there were 9,699 s, 3,361 faults, 302 orders, 251,991 requests, 65,002 events, 130,640 reads of a dam's registers and 2,061 notices.
For a power cut, the node's own ext4 file system was shut down without writing its data or its journal.
The checker saw all 24 breaches that were planted in a copy of run D.

The test itself had these flaws:

- The four cores were overloaded for minutes by the test's other trials. That touched E most, and B, G, H and I briefly. "Starved" below counts the answers around which the recorder itself stalled for over 4 s.
- Three earlier starts of E were dropped for mistakes in the rig. One had put a disk back without syncing it.
- In C, some clients failed while a reach had no honest station.

## Promises that were broken

A count is of single answers or epochs, so one event can count thousands of times. The checker excuses next to nothing. Breaches were sorted by the faults that stood, and only samples were traced.
"Past the limits" means that too many stations or witnesses were out. "Known" means a row of [the known issues](../../docs/known-issues.md).

| Promise | Held | Broken | By what |
|---|--:|--:|---|
| P3 | 576,707 | 6,751 | `unknown` at stations that were out, had just left, or never got a seat. 2,420 starved |
| P4 | 91,894 | 3 | 2: bug 2064. 1: a starved client saw two readings in the same millisecond |
| P5 | 569 | 154 | 16 were signed with liars among the 16 (known). The rest were marked late past the limits, or left undecided by recoveries (known) |
| P7 | 4,149 | 87 | 54: gauges that differ, in K (known). 5: heirs awaited in a rebuild (known). 24 starved. 4 in H and I, [see below](#late-epochs-in-h) |
| P13 | 1,298,871 | 258 | 5: bug 2064. 252: as P122. 1: a starting witness's 503, which the fix of bug 1831 intends |
| P15 | 187,149 | 1 | Bug 2064 |
| P16 | 660,768 | 6,292 | 2,689: undecided after recoveries (known). 2,316: parking. 1,287: newcomers whose swap was cancelled |
| P17 | 1,281,358 | 1,983 | 1,928: newcomers without a seat. 9: bug 2065. 46 starved |
| P19 | 57,198 | 446 | 443 starved. 3 at stations that were cut off or had no seat |
| P22 | 70,398 | 12 | Bug 2065 |
| P24; P26; P32; P134 | 61,056; 46,292; 44,738; 11,596 | 428; 460; 864; 199 | 503 or an old `latest`: at servers that were out, past the limits, parked or starved, before K's first reading, and 13 times in H. Cut-off stations of a closed reach gave its last roster 26 times, which is no error |
| P29 | 8,960 | 44 | `whole_before` covers epochs that a recovery left undecided |
| P38; P41; P50; P72; P98 | 66; 348; 17,915; 210,516; 8 | 2; 8; 8; 7; 13 | Nearly all parking: swaps of 64 and 71 s, a late erasure, a `roster` through the cache that took over 7 s, and pages that judged no gauge. P50: newcomers without a seat lacked pages |
| P40 | 42 | 38 | 36: bug 2062. 2: as P38 |
| P43; P49 | 1,161; 189 | 1; 1 | Starved. A page came after 63 s, beside a recovery |
| P57 | 46,636 | 610 | No level at the dams in K (known) |
| P87 | 118,603 | 2 | Bug 2066 |
| P95 | 311 | 7 | Refusals, with too few shares or a relay down |
| P99 | 86,624 | 10 | No bound at a relay that was out or starved. No bound was false |
| P100; P110 | 77,072; 2,022 | 357; 5 | Bug 2061, and bug 2067. 8: no voucher for a roster of a rebuild (known) |
| P102 | 15,945 | 562 | 516: parking. 30: past the limits. 16: `late` in H |
| P115 | 233,669 | 54 | No bracket for some epochs of a rebuild |
| P122 | 68,768 | 252 | Most are bug 2067. The rest: both relays were put back or emptied, after bug 2061 |
| P131 | 12,875 | 18 | Bug 2063. Late evidence also posts notices out of order, as the manual says |
| P132 | 91 | 1 | A cut-off relay posted no `resumed`. Not traced |
| N3, N14: answers in time | 65,340 | 44 | 38 starved. 6 past the limits or parked |
| N50: `reports` gives bounds | 15,671 | 20 | Bug 2061, and parking. 8 asked for a span after a closing, which is no error |
| N72 to N74: backups | 61 | 2 | A backup from before the first page was called not whole, which is no error |

### Late epochs in H

Two epochs were late and one was missed within the limits, all during swaps beside 14 liars. `roster` also gave 503 then, and once beside a stuttering witness.
Around the first, the cores were measured at 92% busy with 14% stolen, and other runs' recorders stalled at both times. Run N had the same seed and settings on quieter cores, and showed none of it. So load is the likely cause, but that was not proved.

## Promises that held in every check

| Checks | Promises |
|---|---|
| Over 100,000 | P10, P28, P56, P59, P60, P79, P86, P121, N31, N35 |
| Over 10,000 | P12, P18, P23, P46, P58, P62, P66, P67, P89, P114, P116, P127, P128, P133, N4, N39 |
| Over 1,000 | P1 (5,464), P2 (5,413), P6, P8, P20, P21, P25, P27, P34, P45, P71, P74, P93, P97, P101, P103, P106, P123, P125, N13, N43, N48 |
| Fewer | P9 (185), P33 (24), P39 and P47 (38), P42 (12), P44 (809), P51 (603), P52 (394), P53 (393), P54 (707), P55 and P85 (6), P68 (13), P96 (4), P120 (1), P124 (155), P129 (300), N21 (2), N40 (12), N51 (805), N87 (121) |

P8 was checked only in finished signatures, and P9 only as "15 stations sign nothing". P123 held in the record, and bug 2060 breaks it.

These have no count of their own. Their faults were injected, and the rows above judged the result: P11, P30, P73, P88, P109, P117 to P119, P130, N10, N22, N24, N29, N41, N46 and N61.

## Promises that no record exercised

- P14, P31, P35 to P37, P48, P61, P63 to P65, P69, P70, P75 to P78, P80 to P84, P90 to P92, P94, P104, P105, P107, P108, P111 to P113, P126, and P135 to P137.
- N1, N2, N5 to N9, N11, N12, N15 to N20, N23, N25 to N28, N30, N32 to N34, N36 to N38, N42, N44, N45, N47, N49, N52 to N60, N62 to N71, N75 to N86, and N88 to N93.

They concern 32 reaches and more, overload, upgrades, real gauges, browsers, the Python client, offline orders, attacks on ports, and spans of days. Some were touched, but nothing judged them.

## Trials of recent fixes, outside the record

| Fix of bug | Trial on real processes | Verdict |
|---|---|---|
| 1825 | A relay lost power just after it had filled a gap, four times | Held: it had the reports, with every witness paused |
| 1826 | A running relay's directory of reports was exchanged for an empty one | Held: its receipt was void at once, and came back with the reports |
| 1827 | An emptied relay without `peers`, after the witnesses had lost their reports | Held: 39 of 39 epochs came back from the other relay |
| 1830 | 77 power cuts of a witness, four of them just as its log of marks changed files. Then zeros in a log | Held: no start took a cut for damage, nor did any in E and J. The zeros were found |
| 1831 | 9,189 answers in the first second after 12 power cuts | Held, but for what its entry leaves: `/v1/reaches` was empty three times |
| 1920, 1921, 1925 | A last record after a swap, a closing or both, crossed with restarts and emptied disks. Also after a `vacate`, a rebuild, and three swaps of witnesses | Held in all 12 scenes. Bug 2060 lies beside these fixes |
| 2010 | The only holder of some reports was down for the first 1.6 s of its removal | Held. Down throughout, it took the reports along, which is known |
| 1828, 1856 | None | Read only. Nothing was found |

The power cuts drop whole writes, and tear none.
