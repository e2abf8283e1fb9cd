# A witness's spare reports in its journal

**The problem.** A witness wrote its spare reports once a second, or once in 16 epochs if it had over 256 reaches, and never synced them. That each of five witnesses had them was no help when all stopped together ([bug 2061](../bugs/disks/bug-2061-stopped-witnesses-lose-a-readings-reports.md)).

## The options

Only the last was built and measured.

| Option | Why not |
|---|---|
| Save and sync at a stop | It does nothing for a crash or a power cut |
| Sync the file before the reading is served | One more sync for each epoch of each reach, which is all that 1,000 reaches may take. An epoch would also wait for a directory that may hang or be full |
| Journal them only while no relay follows | A relay that follows may lose power too, as in the record that found the bug |
| Journal them in the reading's commit | A reading goes to the stations before that commit, and a station may serve it |
| **Journal them in whichever commit comes next** | Chosen. The lock's commit takes most of them, before any reading exists |

## The design

- The journal mirrors the reports in memory that the files have not synced. The server syncs a reach's file in its turn, once in 16 epochs, and the next commit erases the copies. No commit waits for those files.
- The copies have the files' form of 72 bytes. Its checksum covers the author's key, so a start finds each author by trying the roster's keys. Keys would have cost 28 bytes more, and seats are wrong after a swap that is learned late.
- A start cannot write them to the files at once, since the rosters come later. They wait in memory, are served from there, and stay in the journal meanwhile.
- Sixteen epochs are 35 KB, which is more than a reach may keep in the shared log. They do not count towards that limit, or each turn would cost a fold too.
- While the files take nothing, the journal keeps 73 epochs at most, since a full disk must keep its room for readings.

## What it costs

`scripts/bench-overload` ran four reaches of 30 stations on ext4, at a period of 2.5 s. The old and the new build ran at the same time, on two cores each. These are a witness's figures for each epoch of each reach, over 32 epochs, in two runs.

| | Before | After |
|---|--:|--:|
| CPU, mean of four witnesses | 25.0, 25.3 ms | 25.6, 24.5 ms |
| Syncs, by `strace` on the fifth | 3.11, 3.02 | 3.16, 3.09 |
| Bytes given to `write` | 13.3, 14.2 KB | 24.0, 23.6 KB |
| Bytes that the system counts as dirtied | 192, 210 KB | 231, 244 KB |
| A reading's delay, p50 | 149, 142 ms | 152, 140 ms |
| The same, p99 | 218, 198 ms | 212, 193 ms |

The syncs grow by the one in 16 epochs. The bytes grow by five times the reports' own 2.2 KB. That is probably the log's padding of larger commits, and its copy of all live values at each change of files.

A pair of runs beside a build missed over a quarter of their epochs. They showed the same CPU before and after, and 10.1 KB more written. Two further pairs, one with 260 reaches, were started together on the same four cores, and gave no figures in 190 s.

**Not measured:** a witness of 1,000 reaches. By arithmetic its shared log holds about 18 MB more, which each change of files copies while all reaches wait, and it syncs 12.5 files of reports a second. `scripts/bench-disk` does not play the journaled reports yet.
