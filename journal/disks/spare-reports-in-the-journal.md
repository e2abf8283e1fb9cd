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
