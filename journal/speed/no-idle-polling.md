# No idle polling

**The problem.** A healthy station woke about 70 times an epoch, and a wake-up costs over 50 µs. The floor is about 10: the tick, the proposal, the end of the wait, the signature, the vitals, an acknowledgement or two, and two for each sync.

| What polled | Now |
|---|---|
| The roster seeker, every 500 ms for each relay | A thread is started only while links are lacking |
| The wait for a next program, twice a second | A notification |
| The look for that program, every second | Every three periods |
| The driver, at least every second | It sleeps until its next timer, and half a period at most |
| The operator's word, every 500 ms | Only at a witness, every 2 s, in a turn that it has anyway |
| A witness's first thread, every 250 ms | A reach wakes it on becoming spent |
| The whole status, with a signature, up to four times a second | A summary once an epoch, and the details on request |

The server still looks once a period whether it has been paused (P3), since no clock can tell it. `inotify` was not used: a user gets 128 instances, and a test machine runs 1,500 stations.

**Measured** on loopback: four basins of one reach side by side on three crowded cores, in three windows of four epochs. Each figure is for one station and epoch. The system calls are of one window, which held the minute's scrub.

| Build | CPU ms | Wake-ups | System calls | Anonymous KiB | Threads |
|---|--:|--:|--:|--:|--:|
| `eeadbe5`, which alone has LTO | 12.8 to 13.5 | 93 to 97 | 310 | 1,656 | 3 |
| `6f40aef9` | 13.2 to 14.9 | 67 to 71 | 333 | 2,218 | 5 |
| With this change, the pool, the disk thread and FROST3 | 8.8 to 10.3 | 37 to 44 | 245 | 2,290 | 5 |
| Also sealed datagrams and fewer messages | 5.5 to 6.6 | 23 to 28 | 148 | 2,384 | 5 |

The rows of the first table were not timed singly. The last build takes 0.46 of `eeadbe5`'s CPU, where a third was the aim, and 0.7 MiB more memory, of which 0.55 came before these changes.
