# A pool of threads, and what it does not cure

**The problem.** Each reach had a thread. A witness that lacked CPU gave every reach too little, and signed nothing on time. Foundings did the same to each other.

**The floor.** If a signed epoch costs 1 and a shed one costs s, a witness at k times its capacity can sign (1/k - s) / (1 - s) of its epochs. The aim was 40% at k = 2, which needs s below 1/6.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| Earliest deadline first | Every epoch is begun, and all end late |
| A controller that sets the share to shed | It would shed after any short stall, and so lose epochs that could be on time |
| **Begin an epoch only when no begun one has work, in a shared rotating order** | Chosen (L1, L2). It needs no estimate of the capacity |
| Pin each reach to a thread | Liars in every second reach could all land on half of the threads. Machines proved to be `Send`, so reaches move |
| One socket for each thread | One reach's flood would fill the others' queue. Each reach keeps its socket, and the steering program takes four steps for a run of numbers |
| Leave a shed reach unread | Nearly free, but its echoes would go unanswered (A7), and its stations would dial again |
| Vote `missed` before the deadline | It would spare the stations' questions about the time, but close an epoch that the API calls open |

## Measured

All on three cores of a very crowded virtual machine, which the stations shared. Each is one run.

- **Founding 20 reaches of 30 stations.** With a thread for each reach, not all had keys after 200 s. With a pool that gave foundings equal turns, plans kept failing for eight minutes, and a witness sent 890 MB. In the order of their numbers, all had keys in about 60 s, for 60 MB.
- **That order is not enough if the link fills first,** as it did with 1,000 reaches on 25 machines. L4 therefore counts foundings. Its gain at that size is not measured here.
- **A start** with 1,000 empty reaches took 6.3 s with archives opened in turn, and 4.2 s side by side. A witness of 3,334 reaches, without stations and on tmpfs, started in 4.0 s with 12 threads, 10,040 files and 250 MiB.
- **The return** of all stations of 16 reaches, frozen for 32 s: all signed after 21.5 s.
- **In the model** (`pool/tests.rs`), where s is 0, at least 45% are on time at k = 2, and no reach misses five in a row.
- **On real processes the aim is missed:** see [sizing](../../docs/sizing.md#an-overloaded-witness).

## Why the aim is missed

A build that shed every epoch spent 16 to 18 ms on each, against 24 to 26 on a signed one, both with tracing. So s was about 2/3. The machine's part, in ms:

| | Signed | Shed |
|---|--:|--:|
| Reports, views and bids | 5.6 | 0.4 |
| Positions. A station without the last outcome asks the time (T1) | 0.6 | 1.3 |
| Votes | 1.2 | 1.0 |
| Timers, since made fewer | 2.3 | 2.3 |
| Checking reports for health, since skipped in a shed epoch | 1.6 | 1.5 |

Sending took 2.2 ms against 2.6, for 112 packets against 129. Attending to a reach costs more than its cryptography does. All of that goes ahead of beginning an epoch, because the answer to an echo is among it.
So once it fills the cores, nothing is begun. To do better, stations must say less in an epoch that is shed: above all, they should not ask the time while its `missed` is on its way.

That does not explain the 19% at k = 1.25, where the formula gives 40%. Most epochs were `unknown` there, not `missed`. A guess, not tested: too many are begun, since a thread finds the queue empty while other threads, or other witnesses, wait for the same starved core. A limit on begun epochs without an outcome would be the next thing to try.

## Wrong guesses

- That checking signatures was most of an epoch.
- A quota of 1 ms for each witness, on three CPUs, measured the throttling: the kernel lets a process overrun by a 4 ms tick on each CPU, and then freezes it. Nothing was on time at k = 2 or 1.5, nor in the three epochs after. The script now throttles the witnesses together, on as few CPUs as will do.
- A thread could be given a turn while another was already closing the reaches. A removed witness then exited with an error in four runs of six, and kept its identity.

**Tests changed.** The driver test's puppet ignores the two new events. The transport's simulated network also wakes for `bulk_ready_at`. The steering test has 3,657 sockets in place of 320.
