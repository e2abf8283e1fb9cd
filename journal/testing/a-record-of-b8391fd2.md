# A record of b8391fd2, checked against every promise

An independent test ran the release programs of b8391fd2, unchanged, and recorded what clients sent and got back. It used the load and the checker of [the last record](a-record-of-b1f71a11.md), which describes them, on fresh seeds.

**No second reading, lost reading, false `missed`, level out of range or changed key was seen, and no node exited or hung.** Reading the changed code found three ways to lose a cut-off station's crest.

| Bug | What | Found by |
|---|---|---|
| [2602](../bugs/recovery/bug-2602-old-spans-fill-a-stations-mark.md) | After eight outages or one fast clock, an old disk or a release's trial costs the record | Reading, then a trial |
| [2601](../bugs/clocks/bug-2601-a-reboot-on-a-slow-clock-merges-minutes.md) | A reboot on a slow clock costs a crest | Reading, then a trial |
| [2600](../bugs/recovery/bug-2600-witnesses-confirm-a-record-that-they-drop.md) | Witnesses confirm a record that they drop | Reading, then a trial |
| [2603](../bugs/serving/bug-2603-a-paused-station-names-the-old-scale.md) | A paused station gives a new reading with the old scale | Run A, then a trial |
| [2604](../bugs/operating/bug-2604-fleet-shows-no-share-for-a-minute.md) | `fleet` shows `no-share` for a minute after the share has come | Runs E and I |

## The runs

| Run | Seed | Reaches × stations, period | Liars in a reach | Faults and orders | Seconds | Signed | Missed |
|---|--:|---|---|---|--:|--:|--:|
| A | 26001 | 2 × 30, 5 s | 5, and 2 false gauges | Within the limits. Swaps, datums, a closing | 898 | 249 | 0 |
| B | 26002 | 1 × 30, 5 s | 3 | Storms, blackouts and outages. Datums, resizes | 972 | 121 | 71 |
| C | 26003 | 2 × 5, 2 s | None | Storms, and 94 power cuts. Swaps, datums | 885 | 666 | 215 |
| D | 26004 | 3 × 5, 2 s | None | Witnesses with two places, so they park. Faults within the limits | 788 | 517 | 652 |
| E | 26005 | 1 × 30, 5 s | 14 | Slow links, faults of witnesses and relays. Swaps, datums | 754 | 145 | 2 |
| F | 26006 | 2 × 7, 2 s | 1 | Storms. Three rebuilds, resizes, a closing | 841 | 468 | 166 |
| G | 26007 | 1 × 9, 3 s | 1, and a witness | Steps of clocks. Swaps, datums | 780 | 258 | 0 |
| H | 26008 | 2 × 7, 2 s | None | Reinstalls, destroyed witnesses. Four recoveries, a closing | 714 | 451 | 2 |
| I | 26005 | As E | 14 | As E, with more orders and fewer clients | 621 | 121 | 0 |
| J | 26100 | As A | As A | As A | 936 | 256 | 0 |
| K | 26101 | As B | As B | As B | 1,004 | 128 | 69 |
| L | 26102 | As C | None | As C, with 101 power cuts | 841 | 679 | 157 |

In all there were 10,034 s, 2,777 faults, 271 orders, 211,087 requests, 61,176 events, 110,145 reads of a dam's registers and 1,837 notices.

Up to five runs and other trials shared four cores, which were overloaded for moments. The checker was changed twice: it had taken a vacant seat for a station, and `unavailable` for another key.

## Promises that were broken

A count is of single answers or epochs. The checker excuses next to nothing. Breaches were sorted by the faults that stood, and only samples were traced.

| Promise | Held | Broken | By what |
|---|--:|--:|---|
| P3; P17 | 455,089; 1,007,647 | 1,708; 18 | `unknown` at stations that were out, parked or without a seat. Seven are as P22 |
| P4 | 81,784 | 2 | A late reading was first seen after the next. No client had asked for it in between, so nothing shows which existed first |
| P5 | 1,439 | 153 | 45 were signed with liars among the 16 (known). The rest were marked late past the limits, or left undecided by recoveries (known) |
| P7 | 2,630 | 18 | 15 in F, where the samples were in rebuilds (known). 1 on starved cores. 2 in E, [see below](#missed-epochs-in-e) |
| P13; P122 | 1,007,932; 51,108 | 44; 40 | 4: a witness's 503 just after its start. 40: reports of missed epochs, after both relays and four witnesses were put back at once |
| P16; P29 | 525,643; 7,369 | 6,418; 16 | Epochs that recoveries left undecided (known), and parking. One relay had not caught up on a closing reach |
| P19 | 51,558 | 42 | 32 on starved cores. 10: an emptied station of a parked reach held its stream for up to 20 s |
| P22 | 53,087 | 7 | A witness that joined after a closing (known) |
| P24; P26; P32; P134 | 49,127; 34,807; 34,529; 9,032 | 230; 445; 618; 109 | 503 or an old answer at servers that were out, past the limits or parked. Five answers lacked a roster whose date had passed by under 0.5 s, while no quorum was up |
| P25 | 7,167 | 2 | A reach was listed as `unavailable`. In the traced case the witness had run for 130 ms |
| P38, P40, P41, P43, P57, P72 | 211,467 | 15 | Parking, such as a swap of 82 s |
| P42; P95 | 10; 332 | 2; 14 | Refusals, with a station, too many shares or a relay away |
| P49 | 150 | 4 | Pages that came late, past the limits or after recoveries |
| P55; P98 | 10; 4 | 2; 16 | Pages that judged no gauge, or not all. Not traced |
| P79 | 83,370 | 17 | One level, rightly dated. The rig's gauge had read its trace by the station's fast clock, which is no error |
| P99; P100; N50 | 62,617; 53,306; 12,138 | 1; 5; 25 | A bound or a voucher was lacking, around outages, rebuilds and parking. Ten asked for a span after a closing. No bound was false |
| P102 | 17,840 | 732 | 593: parking. 135: bug 2604. 4 past the limits |
| P115 | 188,838 | 120 | No bracket for some epochs of F, nearly all in its rebuilds |
| P121 | 268,641 | 1 | Bug 2603 |
| P131 | 9,474 | 29 | 28: late evidence is posted out of order, as the manual says. 1: one id came with a bracket and with a level. Not traced |
| N3, N14 | 49,385 | 8 | The cache answered late, past the limits or beside parking |
| N72 to N74 | 74 | 2 | A backup was called not whole, just after a recovery |

### Missed epochs in E

Two epochs were missed within the limits, as a swap took hold beside 14 liars and a witness that had just been emptied. All 16 honest reports reached a relay. The new shares came over eight seconds, and all witnesses found their clocks too far ahead of the others'.
So messages were over a period late. One process of the rig carries all delayed packets, and run I measured it up to 1 s behind, though I lost no epoch. The rig is the likely cause, but that was not proved.
The last record had the same sign in the same kind of run, so this scene deserves a run on quiet cores with the kernel's own delays.

## Promises that held in every check

| Checks | Promises |
|---|---|
| Over 100,000 | P10, P15, P28, P56, P60, P87, N35 |
| Over 10,000 | P12, P18, P23, P50, P58, P59, P62, P66, P67, P86, P89, P114, P116, P127, P128, P133, N4, N31, N39 |
| Over 1,000 | P1 (4,059), P2 (4,018), P6, P8, P20, P21, P34, P44, P45, P46, P71, P74, P93, P97, P101, P103, P106, P110, P125, N13, N43, N48 |
| Fewer | P9, P27, P33, P39, P47, P51 to P54, P68, P85, P96, P120, P123, P124, P129, P132, N21, N51, N87 |

P123 held in the record, and bugs 2600 to 2602 break it. The promises that the last record did not exercise or count were not counted here either, and nor was N40.

## Trials that found nothing

| Trial on real processes | Result |
|---|---|
| Spot checks of a restarted station whose link adds up to 30 or 100 ms, with and without a dead witness | It was never flagged |
| Stations and a witness were paused across 14 changes of datum | None of 12,379 readings had an old datum, and none of 5,938 others an old scale |
| A station's packets reached only one witness, which was then replaced while the relays were away | All witnesses had its reports, and the relay got them |

## Leads, by reading only

- The wait for a removal's copying is renewed by 1,000 new reports an hour. Two lying stations can sign that many for a lying witness's log, so they may hold up its removal for ever.
- A witness that restarts within an epoch, and then gets a further report of it, may serve only the later reports for 24 epochs. Its memory hides its files.
