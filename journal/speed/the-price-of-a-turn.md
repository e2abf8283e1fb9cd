# The price of a turn

**The problem.** A witness took 18 ms for a healthy epoch of a reach, and 115 among 14 `flood` liars. The targets were a third and a fifth of that.
Cryptography was 10% of the healthy profile. The epoch took 123 turns, 194 context switches and 1,219 system calls, for 147 packets in and 108 out.
Each turn starts with cold caches, so code that takes 1 µs in a loop takes 5 or 10 there.

Unless they say otherwise, figures are from 24 healthy reaches on loopback, with data on tmpfs, on three cores of a crowded virtual machine. The five witnesses ran different builds side by side, for three or four epochs.
Their workers' CPU differs by about 3% for one build, and by 8% among `flood` liars, so smaller gains are not proved.

## What each change gained

| Change | Gain | Verdict |
|---|---|---|
| Ask the machine for its timers once a batch. Read the thread's clock only after a lap of 200 µs. Check for a snapshot only before an action. Look into the clients' mailboxes only after a ring | Workers: 16.0 to 15.0 ms. Clock calls: 274 to 32. `getpid`: 137 to 13 | Kept |
| Look at the sockets once a step, of 3.75 ms here | Workers: 15.0 to 13.8 ms. Reads: 101 to 37. Timer calls: 136 to 42. Context switches: 196 to 124. The median epoch went from 53 ms to 56 to 63 | Kept, up to 5 ms |
| A step of 9.75 ms | 4 to 15% more, in five runs | Not taken. With a flooded reach's own pause, a packet could wait 20 of the 75 ms that it may take |
| Skip a repair's copy unopened, size each packet's buffer once, and keep QUIC's state out of the cache | About 3%, by the profile. Not timed by itself | Kept |
| A witness knocks slowly at one that is long dead | 3 knocks in 10 s for 20, each of which took a turn | Kept |
| mimalloc, preloaded | 2 to 4%, for 20 to 30% more memory | Not taken |
| The same with transparent huge pages | 11 to 13%, for 126 to 198 MiB in place of 65 | Not taken. Stations run the same program, and must fit 12 MiB |
| glibc with `tcache_count=250` | 0 to 1%, for 30% more memory | Not taken |
| The same with 200, no fast bins and a `top_pad` of 64 MiB | 8 to 12%, for over twice the memory | Not taken |

The first step grew with the number of reaches, up to 32. It now has its whole length from eight on.

Allocation is 12% of the profile, but another allocator saves only a third of that. The rest is probably the first touch of cold memory, which any allocator pays.
On eight cores glibc's locks took another 4.6%, which three cores do not show.

One link between two witnesses for all reaches was not built. It could save a quarter of the packets but no turn, and sending and receiving are 8% of the profile.

## On radios

These are single runs of `scripts/bench --relays 1 --warm-up 2`, with later changes to the messages. Seven reaches take no steps, so the first two rows compare one build with and without them.

| Links | Reaches | Late epochs | p50 ms | p99 ms | Witness ms a reach | Station ms |
|---|--:|--:|--:|--:|--:|--:|
| `cellular` | 7 | 0 of 56 | 437 | 560 | 23.3 | 4.3 |
| `cellular`, two runs | 8 | 0 of 112 | 443, 440 | 501, 505 | 24.6, 19.9 | 4.7, 4.2 |
| `field`, `--burst-loss 10`, 14 `patient` liars | 8 | 0 of 96 | 2,048 | 4,076 | 34.5 | 8.5 |
| The same with `flood` liars | 2 | 0 of 24 | 468 | 2,167 | 199 | 7.0 |

So a step costs the median about 5 ms, and **its gain on radios is not proved at eight reaches.** Jitter spreads a reach's packets out, and an epoch still took 60 reads.
A look that finds nothing is also a wasted wake-up, which only hundreds of reaches would share. That size was not measured. So few epochs show only that nothing is badly wrong with lateness.

A witness's 30 bare acknowledgements of reports are now much of what it sends, and cost a station 295 bytes. In a calm reach, a station could instead repeat its report if no proposal comes. That was not built.

## `flood` liars: the target is missed

These changes gained nothing among them. With four reaches on loopback, which take no steps, a witness took 124 to 167 ms beside 101 to 154 for the earlier build.
Side by side it was 3 to 17% worse in four runs, and the cause was not found. The second `epoll` that steps need is not it: without that, two runs differed by 2% at most. The first row of changes alone had been 15% better in one run. It gets 2,000 packets an epoch and sends 950, in 400 turns.

| Option | Result |
|---|---|
| Take a flooding station's requests ten times a period, by whichever lane they came (the commit "Try taking a flooding station's requests in batches") | 116 and 122 ms, beside 115 and 114. Timers fell from 14% to 7%, but each message was decoded twice, and more requests fitted the budgets |
| Refuse packets before they are opened, by a smaller budget | Not built. A liar sends most witnesses about 30 requests and 30 echoes a period. A lying witness can make an honest station send 16 echoes, each of which must be answered within Δ (A7), and its clients add questions. No budget parts the two |
| Drop a blamed station's packets | Not built. It would miss the half that are never blamed, and `retire` [needs their confirmations](flooded-basin.md#a-price-that-was-too-high) |
| Blame a station for a request on the urgent lane | Not built. It would catch our liar, but a real one would use the bulk lane at the same cost |
| A smaller lasting ration of answers for a station | Not built. Answers and their acknowledgements are perhaps 30% of the cost. It would slow honest stations' ceremonies among `plead` liars, which needs a trial |
| A longer pause in reading a flooded reach | Not built. Liars could then delay the answer to an honest echo |

What protects other reaches is the pool's shares (L1) and parking, not a low price.

## Wrong guesses

- That wake-ups were 20% of a witness. `perf record -p` adds half to a process that switches so often. Sampling the cores showed 9.5%.
- That batches would make a flood cheap. Each echo still needs a turn of its own.
