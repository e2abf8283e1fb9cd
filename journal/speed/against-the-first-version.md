# Against the first version

**The question.** What has the main job gained and lost since [the baseline](../first-design/baseline.md), commit `6e920326`?

**The answer.** A healthy reading comes in 38 ms in place of 2,411. A station takes a fifth of the CPU and sends a hundredth of the bytes, and the whole basin takes a third of the CPU.
A station's memory has doubled, and a witness and a relay each take over twice the CPU. [The performance page](../../docs/performance.md#against-the-first-version) has the medians.

## Method

Commits `6e920326` and `1fda6392` ran alternately, three times each, on a virtual AMD EPYC of 32 cores with the data on tmpfs. The two scenes ran side by side, each in a network namespace of its own.

```sh
cargo build --release --workspace --bins
export TMPDIR=/dev/shm
taskset -c 0-17 scripts/bench --reaches 32 --warm-up 2 --epochs 12 --seed 1 --json healthy.json
taskset -c 18-28 scripts/bench --reaches 8 --liars 14 --strategy mixed --warm-up 2 --epochs 12 --seed 1 --json liars.json
```

Beside the newer commit's runs, [a scene of 16 reaches](waking-by-the-room.md#after-a-cut-with-little-cpu) had the last three cores.

## What can be compared

- **The judges differ.** Each commit ran its own benchmark and checker. Both take latency, missed epochs, CPU and memory in the same way.
- **The liars differ.** `mixed` is each commit's own set of tricks against its own protocol. Only eight reaches had liars, so that both scenes fitted on the machine.
- **The witnesses' job differs.** The first version's four only stamped what the stations had agreed among themselves. Now five of them agree. The whole basin's CPU is therefore the fair figure.
- **Only sent bytes compare,** as each process counts them. The first version did not count those that it received.
- **Loopback flatters the new latency.** The first version waited 16Δ whatever the links were, and the new one goes at their speed.
- **The runs are short.** A minute has no page, and cannot show a rate of late epochs. With 96 epochs, the liars' p99 is their slowest epoch.

## Every run

No epoch was missed, even in the warm-up, and no answer was wrong. Costs are means for one epoch over the honest processes. A witness's and a relay's are for all its reaches.
The basin's cores are the sum over the honest stations, the witnesses and both relays.

| Scene | Commit | Keys s | p50 ms | p99 ms | Station ms | Bytes sent | MiB | Witness ms | MiB | Relay ms | MiB | Basin's cores |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Healthy, 384 epochs | First | 18.6 | 2,411 | 2,414 | 17.99 | 131,815 | 12.1 | 133 | 64 | 71 | 56 | 3.59 |
| | | 12.1 | 2,411 | 2,414 | 17.06 | 131,804 | 11.9 | 126 | 60 | 67 | 52 | 3.40 |
| | | 16.0 | 2,412 | 2,414 | 18.05 | 131,826 | 12.0 | 134 | 63 | 73 | 55 | 3.60 |
| | Now | 11.3 | 37.9 | 42.7 | 3.76 | 1,399 | 24.0 | 339 | 131 | 164 | 64 | 1.13 |
| | | 11.0 | 37.8 | 41.8 | 3.66 | 1,404 | 24.0 | 326 | 127 | 164 | 63 | 1.09 |
| | | 11.3 | 37.6 | 41.7 | 3.74 | 1,412 | 24.0 | 342 | 130 | 170 | 64 | 1.13 |
| Liars, 96 epochs | First | 7.3 | 2,415 | 3,027 | 29.08 | 136,258 | 11.9 | 71 | 23 | 24 | 20 | 0.81 |
| | | 11.6 | 2,414 | 3,052 | 30.28 | 141,198 | 12.0 | 73 | 23 | 23 | 19 | 0.84 |
| | | 11.7 | 2,415 | 3,044 | 26.61 | 132,710 | 11.9 | 57 | 22 | 23 | 20 | 0.74 |
| | Now | 5.7 | 43.9 | 1,924 | 5.62 | 2,895 | 24.1 | 189 | 56 | 47 | 35 | 0.35 |
| | | 5.5 | 45.3 | 1,941 | 7.36 | 4,021 | 24.1 | 325 | 63 | 46 | 33 | 0.53 |
| | | 5.6 | 45.1 | 1,926 | 6.09 | 3,211 | 24.1 | 254 | 58 | 48 | 33 | 0.43 |
