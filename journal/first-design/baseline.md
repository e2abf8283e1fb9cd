# The baseline: slow agreement alone

Commit `6e92032` is the first whole Basin, against which later versions are measured. Every station broadcasts its own
statistic by Dolev-Strong from Δ on, so every epoch takes 16Δ = 2.4 s before signing begins.

`scripts/bench --epochs 60 --warm-up 2`: 32 reaches of 30, defaults, one 32-core machine that was
also compiling.

| | |
|---|---|
| Time to all 32 keys | 49.3 s |
| Missed | 0 of 1,920; 154,854 checks, none wrong |
| Latency at a relay's client | p50 2,412 ms, p99 2,434 ms, max 2,453 ms |
| A station-epoch | 15.4 ms of CPU, 132 KB sent, 13.6 MiB resident |
| A witness, a relay | 107 ms, 69 ms of CPU an epoch |

Nearly all the bytes are relayed chains: each station passes 29 inputs on to 28 peers.

A second start, with a dozen cores taken by other work, made no keys in six minutes: every reach
retried its ceremony in every epoch, and the retries were the load that made them fail.
Failing ceremonies were then made cheap and rare. With that, `scripts/bench --epochs 6 --warm-up 1`
had its keys in 10.7 s, and the same latency and costs (p99 2,420 ms, 14.6 ms, 132 KB).
