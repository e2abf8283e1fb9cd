# Many stations in one process, and what grew with the reaches

**The problem.** A station with a process of its own takes eight threads and 20 MiB, so one machine held about 130 reaches. Nobody had seen a witness with eight busy threads, or timed the commands at 1,000 reaches.

## The load program

| Option | Verdict |
|---|---|
| A model of a station that only sends reports | Not built. A witness's cost lies in the signing, the repairs and the liars, which a model would leave out |
| The whole daemon many times in one process | Not built. It keeps the threads for HTTP, the gauge and the signals, and those are the limit |
| The ordinary task of each station, on one worker | Chosen. It is `daemon/many.rs`, and `basin-load` gives it the liars' machines |

The stations lose their HTTP servers and their requests to relays. A station that departs ends its whole process, so swaps cannot be loaded this way yet.
The driver extends `scripts/bench-overload`. On several machines each runs the same command, and the spans are counted from the last reach's first epoch, so the machines need no channel to each other.

## Do eight threads do eight times the work?

No: about six times. The guess was that the pool's one lock and one `epoll` would be the limit, and **that guess was wrong.**

One witness served reaches of six stations at a period of 1 s, on an otherwise idle virtual EPYC of 32 cores. One witness and small reaches let the stations keep eight of its cores busy.
Each cell has the run before the change to the disk's threads, and then the run after it. The programs were built at `opt-level` 2 without LTO.

| Cores | Reaches | Cores used | CPU ms an epoch | On time | Threads |
|--:|--:|--:|--:|--:|--:|
| 1 | 130 | 0.62, 0.61 | 4.8, 4.7 | All, all | 184, 52 |
| 1 | 160 | 0.80, 0.80 | 5.0, 5.0 | All, all | 191, 53 |
| 1 | 190 | 0.86, 0.83 | 4.5, 4.3 | All, all | 241, 61 |
| 8 | 1,040 | 6.2, 6.4 | 5.9, 6.1 | All, all | 646, 84 |
| 8 | 1,280 | 7.2, no figure | 5.7, no figure | 44%, no figure | 707, no figure |
| 8 | 1,520 | No figure | | | |

"No figure" is a run that the driver gave up, because the overloaded witness did not answer `/metrics` in 30 s. The driver now goes on without that answer. In the runs of 1,280, the machine's cores also waited 110 and 146 s for their host.

- Spinning on contended locks was 0.5 to 0.7% of the workers' samples, the pool's loop 0.2 to 0.7%, and `epoll_ctl` under 0.5%.
- Wake-ups and context switches in the kernel were 13 to 20%. A lone core that is busy takes many packets in one turn, while eight threads wake for each. Shared physical cores may explain a part of the quarter that an epoch costs more. Neither cause was isolated.
- The one turn for bulk HTTP took 0.29 of a core at 1,040 reaches, and 0.8 to 1.0 in all four overloaded runs. By the code, a relay asked for each gap five times a second, and that load grew as the witness fell behind. Relays now ask less about a reach that has stopped, but these runs were not repeated with that.

So the pool was left as it is. Letting packets gather before a worker wakes is the next thing to try.

## What grew

**Threads.** A witness of 1,000 reaches kept 990 threads for its disk and 414 for spare reports. The library's pools hand work to their threads in turn, so the threads of one burst never idled long enough to end.

| Option | Verdict |
|---|---|
| A small fixed pool | Sixteen hung reaches would stop all the others |
| A short idle limit | A station would start a thread for each commit |
| A pool of our own that reuses the last idle thread | More code for the same result |
| Sixteen lasting threads, and one that ends with its work for anything beyond | Chosen. It also removes the old limit of 1,024 hung reaches |

Spare reports now take the server's existing turns, four at a time. The same witness then had 98 threads, of which 16 were for the disk.

**`/metrics`.** The stations' series are documented, and the alerts use them, so they stay. The text is compressed: 2.9 MB became 0.18 MB for 1,000 reaches of four stations. That costs the witness more time, 1.0 s for 0.7 on busy cores.

**`basin order send`.** Each reach asked every witness for its status four times a second. With a list for 1,000 reaches the witnesses were too busy to answer, and the command gave up on 777 reaches after 200 s, although all had enacted the order when the relay was asked a minute later. A command now makes at most 200 rounds a second to one group. A second such list was then carried out in 150 s, on the same witnesses.

**`basin status`** asked 12 reaches at once, and a hung server costs each batch 3 s. It now asks 64. On cores that were overloaded, one run of each took 33 and 9 s.

**A founding** was left as it is. At 540 ms, a thousand take 70 s of a witness's eight cores, once.
