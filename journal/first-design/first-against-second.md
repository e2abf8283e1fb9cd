# The first design against the second

The first is `36ff729` and the second is `334756a`. They ran in turn, three times each, on the same links with the same seeds.

**The second design had all 1,896 of its epochs on time. On `field` the first missed one in five among silent liars,
and one in fourteen among `mixed` ones.** On `cellular` and on loopback neither missed any. In neither was an answer wrong,
or a reading outside the honest range. A station's radio now carries between a seventh and a sixteenth of the bytes. The witnesses pay for it.

Each cell is first → second, over all three runs. KB are an honest station's, both ways, and costs are for one epoch.

| Links | Liars | On time | p50 ms | p99 ms | KB | Station CPU ms | Witness CPU ms, for one reach |
|---|---|--:|--:|--:|--:|--:|--:|
| `field` | None | 216 → 216 of 216 | 638 → 495 | 1,007 → 648 | 280 → 18.4 | 82 → 8.6 | 15 → **47** |
| `field` | 14 `silent` | 174 → 216 of 216 | 1,168 → 832 | none → 3,218 | 354 → 22.7 | 85 → 8.4 | 16 → **42** |
| `field` | 14 `mixed` | 200 → 216 of 216 | 995 → 713 | none → 2,398 | 942 → 64.3 | 183 → 33.3 | 41 → **200** |
| `cellular` | None | 144 → 144 of 144 | 422 → **511** | 583 → **667** | 113 → 15.6 | 37 → 7.9 | 12 → **38** |
| `cellular` | 14 `mixed` | 144 → 144 of 144 | 631 → 618 | 2,146 → 2,120 | 552 → 49.5 | 126 → 27.0 | 32 → **160** |
| Loopback, 960 stations | None | 960 → 960 of 960 | 21 → **27** | 25 → **35** | | 8.2 → 6.6 | 4.8 → **33** |

Here an epoch that was never heard counts as the slowest, so where over 1% were, there is no p99.

## What the second design loses

- **A witness's processor:** 2.6 to 5 times as much over radios, and 7 times on loopback. The 32 reaches take a fifth of a core of each witness.
  Adding up the stations and witnesses of that basin, an epoch costs 10.5 CPU-seconds where it cost 8.4.
- **A witness's memory and bytes.** With 32 reaches it holds 103 MiB where it held 49, and sends three times as much.
  Among `mixed` liars it sends about 1.8 MB for each reach and epoch, nearly 20 times as much as before.
- **Latency where links are steady and nobody lies:** about 90 ms on `cellular`, and 6 to 10 ms on loopback.
- **The first reading on loopback** comes 17 to 19 s after the start, where it took 12 to 13, though the keys are made sooner.

Two things are better and still not good. Among `mixed` liars a station carries over three times its healthy bytes, and the p99 on
`cellular` is still 2.1 s. And among silent liars the slowest epoch on `field` took 4.3 s of its 5, so longer runs may well miss some.

## The commands

In a checkout of each commit in turn, with `seed` 1, then 2, then 3. The links need root or user namespaces, and iproute2.

```sh
cargo build --release --workspace
bench="scripts/bench --warm-up 0 --seed $seed"
field="$bench --links field --relays 1 --reaches 3 --epochs 24"
cellular="$bench --links cellular --relays 1 --reaches 2 --epochs 24"
$field &
$field --liars 14 --strategy silent &
$field --liars 14 --strategy mixed &
$cellular &
$cellular --liars 14 --strategy mixed &
wait
$bench --epochs 10
```

`--json FILE` keeps each epoch's latency, from which the percentiles above were taken. There is no `--nat`, because the first design cannot run behind it.

## Every run

No run was left out or repeated. Latencies here are of the epochs that were heard; in 72 epochs or fewer the p99 is the slowest.
The benchmark starts to count once every reach has its key. **Before** are the epochs until then, of the reaches that
had theirs sooner; in the second design there were none. **Wait** is how long a station waited for a processor in an epoch, and
**lag** is the p99 of the proxy's. A witness's figures are for all the run's reaches.

| Run | Design, seed | On time | Before | p50 ms | p99 ms | KB | Station CPU ms | MiB | Witness CPU ms | MiB | KB sent | Keys after s | All signing after s | Wait ms | Lag ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `field`, healthy | First, 1 | 72 of 72 | 14 of 14 | 631 | 1,008 | 308.8 | 87.4 | 13.3 | 46 | 15 | 137 | 45 | 46 | 85 | 9 |
|  | First, 2 | 72 of 72 | 11 of 11 | 633 | 1,020 | 299.1 | 85.8 | 13.2 | 46 | 15 | 137 | 35 | 36 | 75 | 7 |
|  | First, 3 | 72 of 72 | 3 of 3 | 652 | 1,007 | 232.1 | 73.7 | 13.2 | 46 | 15 | 136 | 14 | 15 | 77 | 9 |
|  | Second, 1 | 72 of 72 | | 495 | 627 | 18.4 | 8.7 | 11.8 | 146 | 18 | 339 | 5 | 13 | 28 | 1 |
|  | Second, 2 | 72 of 72 | | 494 | 617 | 18.3 | 8.5 | 11.9 | 140 | 19 | 338 | 4 | 13 | 23 | 1 |
|  | Second, 3 | 72 of 72 | | 496 | 694 | 18.4 | 8.5 | 11.8 | 139 | 20 | 340 | 6 | 15 | 24 | 1 |
| `field`, `silent` | First, 1 | **53 of 72** | **8 of 13** | 1,114 | 5,101 | 368.9 | 84.1 | 13.0 | 51 | 15 | 139 | 45 | 46 | 83 | 2 |
|  | First, 2 | **59 of 72** | 3 of 3 | 1,092 | 3,662 | 338.3 | 82.9 | 12.9 | 47 | 15 | 123 | 15 | 16 | 82 | 4 |
|  | First, 3 | **62 of 72** | 2 of 2 | 1,069 | 4,019 | 353.8 | 86.9 | 12.9 | 48 | 15 | 126 | 14 | 15 | 80 | 3 |
|  | Second, 1 | 72 of 72 | | 844 | 4,279 | 24.7 | 8.9 | 11.8 | 134 | 18 | 484 | 5 | 14 | 29 | 1 |
|  | Second, 2 | 72 of 72 | | 821 | 2,524 | 20.7 | 7.9 | 11.8 | 120 | 19 | 390 | 5 | 14 | 21 | 1 |
|  | Second, 3 | 72 of 72 | | 827 | 3,813 | 22.7 | 8.3 | 11.8 | 120 | 18 | 421 | 6 | 15 | 19 | 1 |
| `field`, `mixed` | First, 1 | **63 of 72** | 13 of 13 | 971 | 5,266 | 1,005.5 | 187.1 | 14.4 | 142 | 16 | 333 | 45 | 46 | 152 | 27 |
|  | First, 2 | **69 of 72** | 5 of 5 | 995 | 3,724 | 871.9 | 167.5 | 14.2 | 110 | 16 | 232 | 20 | 21 | 140 | 51 |
|  | First, 3 | **68 of 72** | 4 of 4 | 958 | 3,542 | 949.9 | 194.5 | 14.3 | 120 | 16 | 307 | 19 | 20 | 154 | 25 |
|  | Second, 1 | 72 of 72 | | 718 | 2,553 | 72.7 | 38.2 | 12.2 | 675 | 38 | 6,043 | 6 | 16 | 40 | 1 |
|  | Second, 2 | 72 of 72 | | 718 | 2,222 | 58.5 | 29.7 | 12.2 | 619 | 36 | 6,709 | 7 | 15 | 28 | 1 |
|  | Second, 3 | 72 of 72 | | 654 | 1,984 | 61.8 | 32.1 | 12.2 | 507 | 32 | 3,833 | 6 | 15 | 31 | 1 |
| `cellular`, healthy | First, 1 | 48 of 48 | 7 of 7 | 421 | 583 | 112.0 | 36.0 | 13.0 | 22 | 13 | 89 | 45 | 45 | 57 | 8 |
|  | First, 2 | 48 of 48 | 2 of 2 | 420 | 797 | 118.7 | 39.1 | 13.0 | 24 | 13 | 89 | 14 | 15 | 57 | 11 |
|  | First, 3 | 48 of 48 | 2 of 2 | 425 | 477 | 108.9 | 37.1 | 12.9 | 23 | 13 | 89 | 13 | 13 | 54 | 8 |
|  | Second, 1 | 48 of 48 | | 512 | 517 | 15.5 | 7.9 | 11.8 | 78 | 16 | 197 | 5 | 14 | 21 | 1 |
|  | Second, 2 | 48 of 48 | | 512 | 669 | 15.7 | 7.9 | 11.8 | 76 | 16 | 200 | 6 | 14 | 24 | 1 |
|  | Second, 3 | 48 of 48 | | 510 | 523 | 15.5 | 7.9 | 11.8 | 76 | 16 | 197 | 6 | 14 | 26 | 1 |
| `cellular`, `mixed` | First, 1 | 48 of 48 | 7 of 7 | 700 | 1,912 | 592.5 | 129.0 | 14.0 | 68 | 14 | 173 | 45 | 45 | 120 | 15 |
|  | First, 2 | 48 of 48 | 2 of 2 | 674 | 2,146 | 634.2 | 140.7 | 13.9 | 68 | 14 | 214 | 14 | 16 | 132 | 59 |
|  | First, 3 | 48 of 48 | 2 of 2 | 578 | 2,210 | 430.2 | 108.4 | 13.6 | 55 | 14 | 184 | 18 | 18 | 106 | 30 |
|  | Second, 1 | 48 of 48 | | 546 | 2,120 | 57.9 | 31.7 | 12.2 | 351 | 26 | 3,580 | 5 | 16 | 32 | 1 |
|  | Second, 2 | 48 of 48 | | 635 | 1,603 | 45.0 | 24.4 | 12.2 | 284 | 28 | 3,174 | 5 | 14 | 33 | 1 |
|  | Second, 3 | 48 of 48 | | 618 | 2,159 | 45.5 | 24.8 | 12.2 | 322 | 27 | 3,899 | 5 | 14 | 28 | 2 |
| Loopback | First, 1 | 320 of 320 | 27 of 27 | 20 | 23 | 13.2† | 7.9 | 12.5 | 152 | 49 | 674 | 12 | 12 | 6 |  |
|  | First, 2 | 320 of 320 | 27 of 27 | 21 | 25 | 13.1† | 8.2 | 12.5 | 147 | 49 | 663 | 12 | 12 | 6 |  |
|  | First, 3 | 320 of 320 | 28 of 28 | 22 | 25 | 13.1† | 8.4 | 12.5 | 157 | 49 | 663 | 12 | 13 | 6 |  |
|  | Second, 1 | 320 of 320 | | 28 | 35 | 3.5† | 6.6 | 11.9 | 1,079 | 102 | 1,935 | 8 | 19 | 4 |  |
|  | Second, 2 | 320 of 320 | | 28 | 36 | 3.5† | 6.8 | 11.9 | 1,093 | 106 | 1,937 | 8 | 18 | 4 |  |
|  | Second, 3 | 320 of 320 | | 26 | 34 | 3.5† | 6.3 | 11.9 | 997 | 102 | 1,944 | 7 | 17 | 4 |  |

† Sent only, by the station's own count: on loopback no proxy counts both ways.

## How far to trust it

- **The runs are short.** None missed in 216 is still consistent with one in 70, and a p99 is the second or third slowest epoch of a
  row over radios. A run of two minutes need not include a page, which comes every six.
- **It was one machine,** a virtual one with 32 AMD EPYC cores that ran nothing else. The first design kept about 8 cores busy on average, and the second 4 or 5.
  But the five basins tick together, so stations did wait for a processor, the first design's longer; among its `mixed` liars the proxy lagged too.
  That added to its latencies. It does not explain its misses: most came among silent liars, where the lag was 2 to 4 ms, and
  [its simulator](first-design-on-field.md#simulated), which charges nothing for CPU, misses about as many.
- **The liars are not quite the same.** Each design met its own commit's `mixed`, whose tricks have the same names but are aimed at that design.
  The seed fixes the river and the radios, and not which trick is drawn. The witnesses were honest, and the liars' gauges read a metre high, which is twice the tolerance.
- **Processor times over radios are of a few reaches,** and are higher for each station and reach than in the full basin on loopback.
