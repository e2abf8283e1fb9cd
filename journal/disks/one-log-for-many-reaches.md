# One log for many reaches, or files for each

This choice was later reversed: see [shared logs](shared-logs.md).

**The problem.** A witness of 1,000 reaches made 800 syncs a second, each on a file of one reach. One log could share them.
The floor is three flushes in a row for an epoch: the lock, the mark's copy, and the reading. On a busy disk each also waits for the flush under way.

**What was built.** The commit "Time one log for many reaches against files for each" has a program that plays a witness's writes in five layouts. The next commit removes it.
It is a model of the writing alone: no daemon was built on one log, and no replay or compaction.
It ran on real ext4, on a loop device whose flushes and writes were slowed, so the kernel merged flushes as it does on a real disk. The machine was busy with other work.

Each cell is the disk's part of an epoch in ms, over two epochs: the median p50 of three alternating runs, and the worst p99. Above about 1,500 on the first two disks and the last, the queue was growing.

| Disk | Reaches | Own files, 4 syncs (before) | Own files, 3 syncs (kept) | Own files, one `syncfs` for all | One log, mirrored | One log, bare |
|---|--:|--:|--:|--:|--:|--:|
| Flush 10 ms | 320 | 126 / 172 | 87 / 111 | 135 / 246 | 130 / 230 | 99 / 239 |
| Flush 10 ms | 1,000 | 138 / 406 | 101 / 169 | 202 / 408 | 148 / 267 | 102 / 194 |
| Flush 50 ms | 320 | 607 / 878 | 442 / 499 | 670 / 1,177 | 657 / 784 | 468 / 670 |
| Flush 50 ms | 1,000 | 8,450 / 9,608 | 3,895 / 5,358 | 741 / 1,162 | 673 / 851 | 476 / 626 |
| Flush 500 ms | 320 | 32,295 / 47,473 | 21,434 / 32,788 | 5,015 / 8,667 | 6,545 / 10,482 | 4,710 / 6,119 |
| Flush 500 ms | 1,000 | 120,132 / 164,140 | 77,419 / 114,868 | 5,401 / 7,109 | 7,612 / 11,149 | 4,776 / 5,988 |
| 200 writes a second, flush 10 ms | 320 | 6,292 / 8,185 | 2,167 / 3,551 | 2,927 / 4,170 | 206 / 304 | 147 / 236 |
| 200 writes a second, flush 10 ms | 1,000 | 24,670 / 42,682 | 18,232 / 29,385 | 18,917 / 26,265 | 210 / 314 | 148 / 221 |

On the machine's own disk, at 1,000 reaches, the kept layout took 2 / 61 ms and the mirrored log 10 / 41.

**The choice: files for each reach, synced from many threads at once.**

- While the disk keeps up, this is the fastest. The kernel already serves the waiting syncs with one flush, so a log saves no time.
- The bare log is not allowed: one damaged file would take every reach's locks. A mirror mends that, and makes each epoch's disk time half as long again.
- A log needs a second one for the marks, a replay that survives an operator's copying of one reach's directory, and compaction. Secrets must stay outside it. All that is new code under the witnesses' safety.
- `syncfs` is slower on sound disks, waits for other programs' writes, and reports no failed write before Linux 5.8.

**What that gives up.** One log wins by far once the disk is saturated: at 1,000 reaches with flushes of 50 ms, and from 320 reaches at 200 writes a second, which is a spinning disk.
The model flatters it there, since it leaves out the archive's and the spare locks' unsynced writes. At 500 ms no layout makes the deadline.
So a witness needs a disk that does 0.6 synced writes a second for each reach, with room to spare. That is 120 for the default group of 200. Build the mirrored log if witnesses of many hundred reaches must run on spinning disks.

**Wrong guesses.** One log was expected to be quicker everywhere. And the kernel was expected to merge any number of flushes, but on the slowest disk it served only about 20 syncs with each.
