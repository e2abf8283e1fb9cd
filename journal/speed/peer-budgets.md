# What a peer may cost, and what the transport costs

**The problem.** Fourteen peers may flood a station, but an honest peer that is held back is a 15th fault.

**The choice.** Counting messages cannot tell a cheap flood from a costly honest burst, so peers are
billed in the thread's own processor time, for packets and for messages. The limits are loose (100 ms of
urgent work a period, saved for two), and the real protection is the order: the peer that has cost least
goes first. Urgent messages beyond the budget are dropped. Bulk ones are slowed by flow control and not lost.

**Measured** on real processes, with a throwaway machine in place of 14 of a reach's stations. Each sent one
station a hundred small messages every 20 ms, and at every fourth turn two of 256 KiB: about 90 MB/s in all, for 38 s.

| | resident before | under flood | epochs missed |
|---|---|---|---|
| Urgent messages up to 256 KiB | 12.6 MB | 24.0 MB | 0 |
| Those over 64 KiB travel as bulk (chosen) | 12.3 MB | 19.6 MB | 0 |

The flood took 42 to 47% of a core, and the station went on hearing all 16 honest reports.

**Healthy cost: a miss.** With the fast agreement a station sends 87 packets an epoch and takes 5.9 ms
(one reach, on a busy machine). `perf` gives 29% to the kernel, 12% to QUIC and its ciphers, 7% to this
crate and 10% to allocation and copying. That is about 3 ms, where 2.5 was the aim. No function of ours
reaches 1.5%; about half of the kernel's share is waking and being woken, 47 times an epoch.

- Bare acknowledgements could ride on the next epoch's report, but then a lost packet would go unnoticed for
  as long, and quinn will not delay them past 25 ms on a short path. Not tried.
- Lazy timers are rounded up to 8 ms so that acknowledgements share wake-ups. I feared that this would set
  off the peer's probe timer, which is only 1 ms longer. It sends 0.7 probe packets a station-epoch.
