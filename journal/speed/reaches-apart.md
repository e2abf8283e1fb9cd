# A thread and a set of links for each reach

**The problem.** The first witness ran every reach on one thread, and had one connection to each other witness. One reach's
sync, ceremony or backlog delayed all the others, and seven of eight cores did nothing.

**The choice.** Reaches share the socket and the HTTP thread, and nothing else. Each has its own thread, store, budgets and
connections, those between witnesses included. The system's scheduler then shares the processors, and a thread that waits
for its disk holds up nobody. A pool of workers would need as many threads to allow for that, and a scheduler of its own.

There is no queue of packets in front of a reach. It would fill with a flood while the reach waited for its disk, and drop honest
packets with the rest. Instead, whichever thread reads a packet takes the reach's lock and hands it to the transport, which charges the sender at once.
The lock is never held while the machine runs. A station has one reach, and reads the socket on that reach's thread.

**Budgets** are of processor time and bytes, for each peer and lane, and ten periods of them can be saved. A peer over its budget is
not read, so QUIC's flow control stops it at its own end. An urgent message that has waited for a period is dropped, at either end.

**Group commit.** A message waits only if an earlier write is not yet durable, and then for the end of the turn's urgent messages, so
that they share one sync. A write that nothing depends on is synced within 100 ms.

**Measured,** once each, on a machine that others used too.

- A witness on two cores, with 320 reaches whose machines only echoed, held 9,600 connections in 307 MiB and answered with a p99 of 11 ms.
- Four real reaches on one core stopped signing while 150 busy loops shared it for 30 s, and were signing again at the first look, 8 s after.

**A wrong guess.** I took knocks to be free. They were half of the packets of a witness that does not lead, and each woke it. Now a reach's
stations knock at the same moments by the wall clock, and witnesses knock a tenth as often.

**What is left.** A reach's thread gets the same share of a crowded machine whether it is checking a dealing or a vote. One long
event still delays the same reach's next.
