# Costs against 0.2.0

**The question.** Each saving was measured by itself, on a crowded machine. What do all of them gain together, and do they cost epochs?

**The answer.** A healthy witness takes 0.69 of the CPU that it took, and a relay half. Among `plead`, `flood` and `mixed` liars no gain in a witness's CPU is shown, and a station's memory grew.
All the targets for CPU, bytes and memory are missed. [The manual](../../docs/performance.md#costs-targets-and-floors) sets the medians against them.

## Method

The old build is `433fbe22` and the new one `ccb8afd4`, both by `cargo build --release --workspace`. They ran alternately, three times each, on a virtual AMD EPYC of 32 cores that ran nothing else, with their data on ext4.
Each used its own `scripts/bench --witnesses 5 --relays 1 --warm-up 3 --epochs 22`, with a fresh seed. The seven scenes ran side by side, each pinned to its own cores in its own network namespace. They shared the disk.

| Scene | Further options | Reaches | Cores | Epochs in a run |
|---|---|--:|--:|--:|
| Healthy | | 16 | 4 | 352 |
| `patient` | `--liars 14 --strategy patient` | 12 | 4 | 264 |
| `plead` | `--liars 14 --strategy plead` | 8 | 4 | 176 |
| `flood` | `--liars 14 --strategy flood` | 8 | 8 | 176 |
| `mixed` | `--liars 14 --strategy mixed` | 8 | 6 | 176 |
| Healthy, `cellular` | `--links cellular` | 4 | 2 | 88 |
| `mixed`, `cellular` | Both | 4 | 4 | 88 |

All 3,960 epochs of each build were on time. No answer was wrong or late, and no reading lay outside the honest range. The cores of a scene were 9 to 27% busy over a minute in mid-run.

## The runs

Each cell has the three runs in order. A witness's and a relay's CPU are divided by the reaches. Bytes on loopback are a station's own count, and on `cellular` the proxy's.

| Scene | Build | Witness ms | Station ms | Relay ms | Station KB | p50 ms |
|---|---|---|---|---|---|---|
| Healthy | Old | 16.4, 15.8, 17.3 | 3.85, 3.72, 4.00 | 9.07, 8.48, 9.64 | 4.13, 4.13, 4.13 | 187, 186, 189 |
| | New | 10.6, 11.6, 11.3 | 3.35, 3.49, 3.50 | 4.30, 4.63, 4.68 | 3.38, 3.45, 3.38 | 54, 58, 56 |
| `patient` | Old | 29.3, 27.1, 24.7 | 8.04, 7.44, 5.71 | 10.81, 9.98, 11.32 | 10.21, 9.72, 6.71 | 2199, 2135, 2126 |
| | New | 13.7, 15.1, 14.2 | 3.84, 4.09, 3.79 | 5.06, 5.76, 5.43 | 4.25, 4.30, 4.04 | 197, 199, 197 |
| `plead` | Old | 32.0, 30.9, 33.6 | 6.19, 6.00, 6.31 | 9.18, 9.22, 10.15 | 7.52, 7.67, 7.49 | 189, 189, 192 |
| | New | 20.4, 38.1, 25.3 | 5.01, 7.62, 5.83 | 4.53, 4.96, 4.78 | 5.64, 8.85, 6.61 | 59, 62, 59 |
| `flood` | Old | 83.0, 76.8, 89.1 | 4.67, 4.53, 4.76 | 11.13, 10.37, 12.07 | 6.18, 6.07, 5.87 | 412, 405, 406 |
| | New | 70.8, 78.6, 74.3 | 4.31, 4.47, 4.12 | 5.70, 6.19, 5.92 | 4.83, 4.90, 4.17 | 215, 224, 214 |
| `mixed` | Old | 43.6, 38.8, 41.4 | 6.56, 5.70, 6.85 | 10.33, 9.59, 11.06 | 7.84, 6.92, 8.01 | 199, 211, 201 |
| | New | 34.9, 41.1, 39.7 | 6.39, 7.84, 6.37 | 4.94, 5.26, 5.15 | 8.20, 9.47, 7.53 | 62, 67, 62 |
| Healthy, `cellular` | Old | 23.4, 21.8, 24.8 | 4.10, 3.86, 4.24 | 9.86, 9.69, 10.73 | 4.88, 4.89, 4.95 | 525, 522, 528 |
| | New | 17.6, 19.2, 18.3 | 3.70, 3.87, 3.79 | 4.76, 5.03, 5.11 | 4.13, 4.15, 4.07 | 434, 437, 434 |
| `mixed`, `cellular` | Old | 60.6, 55.9, 54.9 | 8.14, 8.02, 6.96 | 10.78, 9.91, 11.79 | 11.09, 11.61, 9.14 | 529, 558, 552 |
| | New | 45.5, 68.0, 56.2 | 5.96, 8.55, 7.30 | 5.57, 6.05, 6.05 | 7.51, 10.70, 8.87 | 464, 495, 464 |

| Scene | Build | Station MiB | Witness MiB | Relay MiB |
|---|---|---|---|---|
| Healthy | Old | 21.5, 21.4, 21.5 | 67.0, 63.1, 66.7 | 40.2, 38.6, 42.5 |
| | New | 24.6, 24.6, 24.6 | 69.5, 71.3, 70.2 | 41.5, 39.6, 40.8 |
| `patient` | Old | 21.4, 21.4, 21.4 | 52.9, 52.0, 54.4 | 34.5, 33.5, 33.4 |
| | New | 24.6, 24.6, 24.6 | 58.2, 59.8, 57.6 | 35.8, 36.2, 35.9 |
| `plead` | Old | 21.6, 21.6, 21.6 | 52.3, 49.7, 49.1 | 29.6, 29.6, 29.0 |
| | New | 24.8, 24.9, 24.8 | 55.2, 58.3, 56.8 | 33.5, 31.9, 32.1 |
| `flood` | Old | 21.4, 21.4, 21.4 | 53.9, 53.2, 55.3 | 30.3, 29.4, 28.2 |
| | New | 24.6, 24.6, 24.6 | 60.9, 59.0, 61.2 | 34.8, 33.4, 35.0 |
| `mixed` | Old | 21.6, 21.5, 21.6 | 51.1, 51.0, 50.4 | 30.9, 29.9, 29.4 |
| | New | 24.8, 24.9, 24.8 | 61.2, 61.3, 62.1 | 33.0, 33.6, 34.0 |
| Healthy, `cellular` | Old | 21.4, 21.3, 21.4 | 31.8, 31.6, 33.0 | 24.2, 24.9, 23.8 |
| | New | 24.6, 24.6, 24.6 | 36.9, 37.4, 37.1 | 27.5, 27.9, 27.6 |
| `mixed`, `cellular` | Old | 21.2, 21.4, 21.2 | 38.4, 37.3, 38.5 | 25.1, 24.4, 24.9 |
| | New | 24.5, 24.6, 24.6 | 42.6, 43.1, 41.8 | 28.2, 28.4, 28.6 |

## What these runs do not show

- **The new build's second run was disturbed.** Its processors waited 81 s in all for the host, against 2 to 8 s in the other runs, and the links' proxy lagged by up to 18 ms at p99, against 3. It has the highest witness CPU of its build in every scene, and was kept.
- **Each build met its own liars.** Their programs changed with the protocol, and the `plead` liar [can stop after one sharing](../keys/a-pleader-that-stalls.md).
- **Two minutes hold no page,** and are the time in which liars are found out. Among `patient` liars much of the gain is probably the allowance, since the median epoch fell from 2.1 s to 0.2 s.
- **A witness had 16 reaches at most.** Shared syncs and batched turns are meant for hundreds, which [were run on separate machines](a-hundred-thousand-stations.md). Syncs were not counted here.

## Lateness in the simulator

Commit `cb58d4b5` ran the rows of `scripts/bench-on-time` with `scripts/fast-sim`, in three parts of 34 reaches and 68,000 epochs. The judge found no breach, and no reading lay outside the honest range.

| Row | First seed | Late | p50 ms | p90 ms | p99 ms | Station bytes |
|---|--:|--:|--:|--:|--:|--:|
| `worst` | 40000 | 4 | 378 | 2,114 | 3,306 | 8,714 |
| | 40034 | 0 | 379 | 2,114 | 3,315 | 8,714 |
| | 40068 | 2 | 378 | 2,115 | 3,320 | 8,740 |
| `dead-witness` | 40000 | 5 | 504 | 2,241 | 3,553 | 8,485 |
| | 40034 | 1 | 505 | 2,241 | 3,538 | 8,487 |
| | 40068 | 2 | 504 | 2,242 | 3,558 | 8,504 |
| `lying-witness` | 40000 | 5 | 506 | 2,233 | 3,503 | 9,591 |
| | 40034 | 1 | 504 | 2,233 | 3,478 | 9,570 |
| | 40068 | 2 | 505 | 2,234 | 3,509 | 9,609 |

The manual's intervals are exact Poisson intervals of the sums, which are 6, 8 and 8.
Commit `5bc5f4fe` had [6, 16 and 17](../agreement/on-time-among-liars.md#long-runs-with-the-allowance), from other seeds. Its liars could force the wait in every third epoch, and [the price of a wait](../agreement/the-price-of-a-wait.md) now holds them to every fifth.
That whole waits remain their best aim is a finding of that entry's model. The search for the worst schedule was not repeated.
