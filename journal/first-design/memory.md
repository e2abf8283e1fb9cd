# What filled for ten minutes

**The problem.** A station grew by 2.3 MiB in its first 120 epochs. A witness of 32 reaches went from 57 to
86 MiB, and nobody had seen it stop.

**The cause.** `heaptrack` on a station and a witness, over 200 one-second epochs, showed the same in both:
of a peak of 3.6 to 3.8 MB, 1.5 were quinn's receive streams. Every urgent message has a stream of its own. When
one ends, quinn keeps its buffers and hands them to the stream that is furthest ahead, not to the next one. So a
connection comes to hold buffers for every stream that the peer *may* open, though two are in use. With a
limit of 256 that takes 128 epochs between stations, and longer at a witness, which has 960 connections. It was no leak.
Another 0.5 MB was the archive's scrub, which read a whole segment at once.

**The choice.** The limit is now 100. In the simulator, with 14 liars of each strategy as the first leaders on
cellular links, no honest station sent another more than 10 urgent messages in 300 ms. A lower limit would cost
packets: quinn renews the peer's credit after every eighth of it. The scrub reads 128 epochs at a time.

Memory not mapped from files, in MiB, with one reach of 30 and 500 ms epochs:

| After epoch | 40 | 200 | 1,200 | 3,600 |
|---|--:|--:|--:|--:|
| A station, before | 4.5 | 5.2 | 5.4 | |
| A station, now | 3.2 | 3.3 | 3.6 | 3.6 |
| A witness, before | 2.9 | 4.9 | 5.0 | |
| A witness, now | 2.6 | 2.9 | 3.0 | 3.2 |

The witness's last 0.2 MiB looked like a slow leak. But in a reach of 7 under `heaptrack`, its live heap
was 679 KiB after 200 epochs, and 694 after both 800 and 1,200. We put the rest down to the allocator.
`crates/node/tests/memory.rs` weighs one connection: it gains 22 KB (about 50 with the old limit), and from 20,000
messages to 220,000 not a byte.
