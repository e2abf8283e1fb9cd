# Urgent messages must arrive in one trip

**The problem.** With 14 liars, one late message between honest stations is a 15th fault. On a
cellular link (80 to 120 ms round trip, 1% loss, 5 Mbit/s) a first try takes about 55 ms, and
anything that waits for QUIC to notice a loss takes 300 ms or more, against a Δ of 150. Sixteen
honest stations exchange 240 reports an epoch, so at 1% nine epochs in ten would have a late one.

**How it was measured.** The transport is written against `quinn-proto`, with no socket or clock of
its own, so 30 real QUIC endpoints run over a simulated network in virtual time
(`crates/node/src/transport/tests/`). Each node has a 5 Mbit/s queue in each direction, and each
packet a delay of 40 to 60 ms and a 1% chance of loss. Every node sends the load at the same tick.
Late means over 150 ms. KB and packets are for a node and an epoch, with headers.

`cargo test -p basin-node table -- --ignored --nocapture` (3 minutes)

| load | option | late of all | p50 ms | p99 | max | KB | packets |
|---|---|---|---|---|---|---|---|
| 150 B to 29 | no repairs | 8624 of 870000 | 55 | 70 | 862 | 8.1 | 61 |
| 150 B to 29 | one repair | 76 of 870000 | 55 | 68 | 388 | 14.2 | 91 |
| 150 B to 29 | two repairs | 0 of 870000 | 55 | 69 | 89 | 20.2 | 120 |
| 150 B to 29 | two, no uplink model | 1 of 870000 | 55 | 69 | 347 | 20.2 | 120 |
| 1 KB to 29 | no repairs | 2654 of 261000 | 80 | 291 | 848 | 33.1 | 61 |
| 1 KB to 29 | one repair | 610 of 261000 | 80 | 112 | 537 | 64.2 | 98 |
| 1 KB to 29 | two repairs | 627 of 261000 | 80 | 113 | 215 | 93.7 | 127 |
| 1 KB to 29 | two, no uplink model | 329 of 261000 | 80 | 115 | 566 | 96.1 | 150 |
| 2.5 KB to 4 | no repairs | 7110 of 240000 | 68 | 327 | 869 | 11.1 | 16 |
| 2.5 KB to 4 | one repair | 137 of 240000 | 67 | 78 | 389 | 14.7 | 20 |
| 2.5 KB to 4 | two repairs | 1 of 240000 | 67 | 79 | 297 | 18.2 | 24 |
| 2.5 KB to 4 | two, no uplink model | 0 of 240000 | 67 | 79 | 89 | 18.2 | 24 |
| 150 B to 29, behind 20 KB of bulk to 29 | no repairs | 159 of 17400 | 60 | 76 | 553 | 636.8 | 797 |
| 150 B to 29, behind 20 KB of bulk to 29 | one repair | 1 of 17400 | 60 | 72 | 236 | 644.1 | 831 |
| 150 B to 29, behind 20 KB of bulk to 29 | two repairs | 0 of 17400 | 60 | 72 | 85 | 649.0 | 861 |
| 150 B to 29, behind 20 KB of bulk to 29 | two, no uplink model | 17400 of 17400 | 432 | 938 | 957 | 653.3 | 927 |

**What was chosen.**

- *One stream for each message*, so a loss holds up nothing else, and whatever else fails it does arrive.
- *Two repair packets*, 5 and 15 ms behind. One leaves a late report in about 2% of epochs (240 times
  76 in 870,000). Six runs of the first load with two, while other details changed, gave 5 late
  in 5.2 million. The price is 2.5 times the bytes, so a path under 15 ms gets none, or one for a
  minute after a loss.
- *Parity, not copies,* for a message of several packets. Two copies of 2.5 KB would triple it;
  row-diagonal parity adds 64% and still survives any two losses.
- *No congestion window or pacing for urgent messages.* They are bounded by 64 KiB unacknowledged for
  each peer instead. The window applies to bulk messages only.
- *A model of the uplink.* Stream priorities work within one connection, but the queue that matters is
  the modem's, which all 33 share. Without the model, a ceremony's traffic made every report late.
  The model needs the link's rate (`uplink_kbit_s`), which it is told and does not measure.

**Wrong guesses.**

- I thought of the uplink only. Every node served its peers in key order, so 29 packets reached the
  same *downlink* together: with bulk in the background 686 of 17,400 reports were late, and the 1 KB
  load had a median of 91 ms. Starting each node at the peer after itself gave 0, and 80 ms.
- Three peers sending history filled a downlink's queue without any loss, and a report took 263 ms.
  Halving the bulk window on delay too, and capping it at 32 KiB, made that 69 ms. It also halved the
  history's rate, from 4.7 to 2.5 Mbit/s.
- QUIC's rule that three later packets prove a loss mistakes jitter for loss. Judging by time alone
  cut the 2.5 KB load from 21.0 to 18.2 KB.

**What is left.**

- 1 KB to all 29 is late once in 400, repairs or not: the originals alone fill the uplink for 50 ms, and
  the last repairs cannot arrive in time. Timed steps must keep all-to-all messages to a few hundred bytes.
- Losses here are independent. A real fade longer than 15 ms takes all three packets.
- No receiver can stop liars from filling its downlink with packets that it will only throw away. It can [hold back those that obey it](downlinks.md).

`scripts/bench-cellular` runs real processes behind a UDP proxy with the same links.
