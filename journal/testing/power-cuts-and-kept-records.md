# An independent test of the core: power cuts, narrow links and kept records

It ran on the release programs of 5bd9af3d, unchanged. No second reading, lost reading, false `missed` or changed key was seen. Causes were read, and no fix was built.

| Bug | Kind | Found by |
|---|---|---|
| [1205](../bugs/disks/bug-1205-power-cut-loses-reports.md) | A power cut loses the reports of signed readings | The record |
| [1200](../bugs/history/bug-1200-closing-destroys-a-record.md) | A closing destroys a station's record | Reading |
| [1201](../bugs/clocks/bug-1201-slow-clock-erases-a-record.md) | A slow clock erases that record | Reading |
| [1202](../bugs/clocks/bug-1202-new-levels-for-past-epochs.md) | Slow clocks report new levels for past epochs | Reading |
| [1203](../bugs/clocks/bug-1203-jumped-witnesses-drop-a-record.md) | Witnesses with jumped clocks drop the record | Reading |
| [1204](../bugs/clocks/bug-1204-jump-during-a-closing.md) | A jump during a closing destroys the key too soon | Reading |

Four of them have one kind of cause: a node deletes, or dates what it keeps, by its own wall clock.

The first scene for 1201 failed in 1 run of 7, probably because the witnesses had settled the whole outage with one proof, which a slow station ignores. In the present scene they settle each epoch by itself, and it showed the bug in over 20 runs of as many.

## The record

Six basins of 7 to 30 stations and five witnesses ran for 80 minutes in all. Clients made 99,591 requests, and got 21,383 events, 1,650 signed epochs and 468 missed ones. There were 144 orders, among them swaps, resizes, calibrations and a closing. One basin had two lying stations and a lying witness.

- **Power cuts.** Each node had its own ext4 file system. Most of 676 kills and stops also dropped all unsynced writes and reset the boot clock. Some took every node at once, just after a reading or a change of keys.
- **Narrow links.** 160 times a station was held to between 300 and 10,000 bytes a second, or a witness to a few times that, behind a queue of up to three periods.
- Nodes were also paused, cut off, emptied, rolled back and damaged.

Another trial starved the cores for about a minute in the first three runs. The checker marks those answers. The last three runs had only short stalls of the recorder.

**Held in every check:** P1, P2, P4, P6, P8 to P10, P12, P13 (for what a server had served), P15, P18, P20 to P23, P25, P27 to P29, P33, P34, P39, P44 to P47, P50 to P54, P56, P58 to P60, P62, P66 to P68, P71, P74, P79, P86, P89, P93, P97, P101, P103, P106, P114, P116, P121 to P123, P125, P127, P128, P132 and P133. So did P109, which no earlier record had exercised. These runs stepped no clock.

The breaches were sorted by the faults that stood, and only samples were traced. A count is of single answers or epochs.

| Broken | Times | By what |
|---|--:|---|
| P100, P110 | 200 | Bug 1205 in the samples that were traced. Four answers, during a swap in an outage, lacked their voucher |
| P3, P16, P17 | 1,321 | `unknown` at nodes that were cut off, just back or not yet seated, or on starved cores |
| P24, P26, P32, P134 | 643 | 503 or an old `latest` at servers that were out, or past the fault limits. A cut-off station of a closed reach gave its last roster, which is no error |
| P5 | 142 | `missed` came late, nearly always past the limits, as after witnesses had rebooted among dark stations |
| P7, P115 | 227 | A swap that took hold in an outage, which is known. Starved cores |
| P57 | 1 | A dam behind the cache, at a new table and a period of 2 s |
| P38, P40, P43, P49, P95, P124 | 11 | Refusals and waits past the limits |
| P19, P41, P72, P102 | 110 | Nearly all on starved cores or past the limits |
| P87, P99, P131 | 7 | Not traced. Four were on starved cores |

## Trials outside the record

| Promise | Trial | Verdict |
|---|---|---|
| P135, P109 | Five witnesses and a relay of 258 reaches, three of them running. Three power cuts of all six, one of them just after a clean stop. Each server then started alone | Held. Each gave all that it had served within 1.2 s, and the relay all the reports that it had been asked for |
| P31 | A relay restarted with every witness down | Held |
| P48 | All nodes came back after 20 hours, or after 25 | Held: a new sharing only after 25 |
| P105 | A setting, a move, a station's swap and a witness's swap | Held: only the swaps made a sharing |
| P122, P128 | A relay was away for an outage and the closing after it | Held: it fetched the crest |

## Leads

- A witness copies the others' report files, but not their logs of late reports. A late report that is over a day old, and whose hour has no file, is only in that log. So replacing the witnesses while the relays are away should lose it. Read only.
- A relay skips a late report of an epoch that it takes for open, and moves its cursor on (`record` in `crates/relay/src/late_reports.rs`). A slow clock at its start may do that, and its receipt then covers the report. Read only.
- By the code, a station on a slow clock signs a second report for an epoch that it reported over two epochs before. Two trials showed none at a server.
- Witnesses whose clocks jump during a closing should come to rest as the stations of bug 1204 do. That was tried only together with the stations.
- With three stations and five witnesses, the witnesses alone are most of a reach's peers. So a reach without a running station takes a founding's place for 20 s (L4). Behind 255 such reaches, a complete one had no reading after 60 s, in two runs. With five stations it signed at once.
- Not tried: a NAT, a second link, narrow links as a lasting state, and clock steps in the record.
