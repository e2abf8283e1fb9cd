# Two shared logs, and files that wait their turn

**The problem.** A witness synced 4.2 times for each epoch of each reach. The target is 1,000 reaches on a disk of 200 writes a second, which is one write for each reach-epoch, write-backs included.
[An earlier model](one-log-for-many-reaches.md) chose against one log, and left the write-backs out.

## The race

`scripts/bench-disk` plays 1,000 reaches' writes on the real store, for 16 to 24 epochs. The disk is ext4 on a loop device, limited to 200 requests a second in order of arrival, flushes included.
The script starts each file's write-back every 30 s, as Linux does by default. The layouts ran side by side on a busy machine, each on its own device. Times are what an epoch waited for the disk, in ms, for each run.

| Layout | Epochs played | p50 | p99 | Writes a second |
|---|--:|--:|--:|--:|
| Files for each reach, three syncs | 13 to 14% | 44,508, 44,861, 44,567 | 53,062, 53,513, 52,831 | Full |
| Shared logs, without gaps or growth in steps | 76% | 8,244 | 16,473 | Full |
| Shared logs, with both | All | 2,385, 1,027, 1,025 | 5,695, 3,964, 6,439 | Full |
| Shared logs, and files that wait in memory, without either | All | 304 | 1,819 | 106 |
| The same, with growth in steps | All | 100 | 590 | 175 |
| The same, with gaps of 25 ms | All | 46 | 376 | 163 |
| The same, with gaps of 50 ms | All | 94, 97, 97 | 413, 358, 377 | 95 |

The first row flatters the old layout, since it has no spare locks. It is still a station's way, and the third is a server's way up to 256 reaches, so the script can still run both.
The device merges some requests after the limit has counted them, so a full disk shows under 200.

- **A log alone is not enough.** Each reach still changed its outcomes and its reports in every epoch, and the write-backs of those 2,000 files filled the disk.
- **A log takes all the room that there is,** because it syncs again as soon as it can. A gap of 50 ms left half the disk free, for 45 ms more than a gap of 25 ms.
- **A file that grows makes every sync wait for ext4's own journal.** The logs now grow by up to 2 MiB of zeros at a time.

On real processes, 260 reaches of three stations ran at a period of 10 s, with two of four witnesses and the relay each on a device of 100 writes a second.
All 1,300 epochs were signed. The witness and the relay were then killed, and started with their peers paused. Each served again all that it had served before.

## Gaps that follow the disk

A fixed gap of 50 ms made an epoch wait three times even on a quick disk. So a gap is now at most `GAP_IN_SYNCS` times the mean time of a sync.
These runs had the same limit of 200 writes a second and 1,000 reaches, for 16 epochs, with a development build on a busy machine. All of them played every epoch.

| `GAP_IN_SYNCS` | p50 | p99 | Writes a second |
|---|--:|--:|--:|
| **2 (kept)** | 65, 65, 64 | 561, 507, 607 | 171, 169, 171 |
| 4 | 63, 63, 60 | 484, 455, 457 | 156, 153, 160 |
| 8 | 70, 73, 76 | 377, 345, 387 | 126, 125, 120 |

With 2 the disk keeps up, but only about 15% of it is left for pages and ceremonies, which the script does not play. A larger value leaves more room, and lengthens the wait on a quick disk, which these runs did not measure.

## The design

- **A reach's own files stay the format.** The shared log holds only the changes since the reach last folded them into its journal. So formats 3 to 9 need no conversion there, large values leave the log at once, and its copy at a change of files stays at a few MB.
- **Both logs are the existing journal,** with labels that begin with a reach and a tag. It compacts itself, and its tests of torn writes apply. Group commit is a queue and a `OnceLock`.
- **Tags answer the operator.** The earlier entry feared a replay after somebody has deleted or replaced one reach's directory. A section counts only while the reach's own file holds its random tag.
- **The mark's file holds a ticket, and no mark.** Had it kept an old mark with newer ones in the log, the loss of the log would have made the old mark pass for the newest, and the witness could have voted twice.
- **The spare locks share the mark's write.** That deleted their file, their thread and their warning. They are also the mirror that the earlier entry wanted for the first log.
- **A missed epoch goes through the journal too.** It had cost two syncs of the reach's own files, so a disk that made epochs late got more work for it.

**Not built.** *All values in one log,* with no folding: each change of files would copy every dealing while all reaches wait. *A table of marks with a sector for each reach:* a sync would still write a sector for each.
*An embedded database* such as redb: a B-tree writes several scattered pages for a commit, and none of them says which values a damaged page has made stale. None of these three was measured.

**A fault that the tests found.** The log of marks forgets everything if a file's header is damaged. Its second file began as zeros, so a power cut during the first change of files looked like that damage. Both files now have a header from the start.

## Why parking had lost more readings than no parking

Two of five witnesses took one sync at a time, at 60 ms each, for 12 reaches at a period of 2 s. One run each:

| Build | Readings lost | Syncs that w1 made in 40 s |
|---|--:|--:|
| Release 0.2.0 | 122 | 938 |
| With parking | 162 | 612 |
| With parking and shared logs | 0 | 646 |

The disk had room for about seven reaches. The controller cut to one, so the disk did a third less work, and then it woke all twelve with their missed epochs. Parked stations' late reports added 35 syncs.

## What it costs, and what is left

- A hung or failed log stops all of a witness's reaches. A fault in one reach's own files still stops only that reach.
- Damage that leaves the newest writes of the marks readable, as zeros or as noise, looks like a power cut. If the data directory is lost as well, the witness is like one that was put back with its mark.
- Over 256 reaches, a witness that is killed loses up to 16 epochs of its spare reports, and a backup of a running one ends up to 64 epochs early.
- A start still writes each reach's open files again, in case the last process failed to sync them: 7.4 writes a reach on real processes. Knowing that the last stop was clean would save most of them.
- A station's second sync stays. It serves a reading only once that is durable ([bug 248](../bugs/disks/bug-248-station-served-before-sync.md)), and the next sync is a period away.
