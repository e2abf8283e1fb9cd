# The first design on field links

The figures against which the second design is to be compared. [The links](../../docs/performance.md#the-links-to-measure-on)
are `field`, without NAT, behind which these stations could not reach each other. Δ is 150 ms and the period 5 s.
Liars are stations 1 to 14, and their gauges read a metre high. The commit is `83b0f27`; † marks `529aefa`,
which differs only in how long pleas wait.

**Healthy, every epoch was on time. Among 14 silent liars one in six was not,** for then every honest station is needed, and one late radio
is a 15th fault. (The misses were not traced one by one.) With real processes no reading lay outside the honest range, and no
answer was wrong. **Among simulated `mixed` liars, 5 readings of 1,200 epochs did.**
A healthy station's radio carried about 300 KB an epoch, which is 150 GB a month.

## Real processes

```sh
scripts/bench --links field --relays 1 --warm-up 2 --seed 1 --reaches 4 --epochs 25
scripts/bench --links field --relays 1 --warm-up 2 --seed 1 --reaches 4 --epochs 25 --liars 14 --strategy silent
scripts/bench --links field --relays 1 --warm-up 2 --seed 1 --reaches 3 --epochs 34 --liars 14 --strategy mixed
```

KB are the mean of the honest stations for one epoch, with headers, as are the CPU and the wait for it.
Where over 1% of the epochs were never heard there is no p99, and the brackets give that of the others.

| Liars | Seed | On time | p50 ms | p99 ms | Out of range | KB up + down | CPU ms | Wait ms | Proxy lag, p99 ms |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| None | 1† | 120 of 120 | 766 | 1,316 | 0 | 183 + 183 | 99 | 261 | **86** |
| None | 2 | 100 of 100 | 642 | 943 | 0 | 171 + 171 | 100 | 126 | **57** |
| None | 3 | 100 of 100 | 630 | 895 | 0 | 142 + 143 | 69 | 142 | 3 |
| 14 `silent` | 1† | **90 of 120** | 1,103 | (5,421) | 0 | 219 + 129 | 91 | 60 | 3 |
| 14 `silent` | 2 | 85 of 100 | 1,237 | (4,649) | 0 | 232 + 141 | 98 | 230 | **82** |
| 14 `silent` | 3 | 89 of 100 | 1,092 | (4,055) | 0 | 206 + 120 | 78 | 88 | 16 |
| 14 `mixed` | 1 | **95 of 102** | 925 | (3,550) | 0 | 438 + 498 | 194 | 262 | 5 |
| 14 `mixed` | 2 | 101 of 102 | 856 | 3,598 | 0 | 420 + 488 | 181 | 233 | 4 |
| 14 `mixed` | 3 | 98 of 102 | 877 | (4,741) | 0 | 434 + 471 | 165 | 450 | 5 |

Together that is 100% of 320 epochs on time, 82.5% of 320 and 96.1% of 306. The warm-ups missed 1 epoch of 50, 6 of 40 and 3 of 29.

**The machine was not idle.** The runs had eight cores of 32, the rest were busy, and in three runs the proxy itself fell
behind. The lag is the p99 of each half second's worst. That added to latency and bytes there. It does not explain the
misses: the worst run had the least wait, and the simulator, which charges nothing for CPU, misses as many among silent liars.
Repeat the runs on an idle machine before comparing latencies closely.

Earlier runs, which are not in the sums:

| Commit | Liars | Reaches | On time | |
|---|---|--:|--:|---|
| `2187de1` | None | 5 | 100 of 100 | p99 891 ms, 279 KB both ways, a wait of 52 ms |
| `2187de1` | 14 `silent` | 6 | 83 of 102 | 325 KB |
| `2187de1` | 14 `mixed` | 3 | 97 of 102 | 956 KB |
| `529aefa` | 14 `mixed` | 3 | 111 of 120 | 937 KB |
| `0e6b68b`, with a draft of the proxy | 14 `mixed` | 4 | 72 of 80 | before `mixed` drew `plead` |
| `0c34c54` | None | 10 | 142 of 150 | too many for eight cores and one proxy |

## Simulated

```sh
basin-sim measure --links field --reaches 8 --epochs 150 [--liars 14 --lie silent]
```

| Liars | On time | p50 ms | p99 ms | Out of range | KB up + down |
|---|--:|--:|--:|--:|--:|
| None | 1,200 of 1,200 | 611 | 954 | 0 | 154 + 155 |
| 14 `silent` | 1,001 of 1,200 (83.4%) | 1,074 | none | 0 | 205 + 121 |
| 14 `mixed` | 1,066 of 1,200 (88.8%) | 1,034 | none | **5** | 478 + 527 |

With a 15th fault the promises allow a reading up to the tolerance outside the range. How far these five lay was not recorded.
`mixed` liars did more harm here than as real processes, perhaps because they reach each other without radios.
The simulator's bytes rest on a model of the transport.

## The links themselves

| A station's round trip to a witness, ms | Median | p90 | p99 | p99.9 | Lost |
|---|--:|--:|--:|--:|--:|
| Published | 66 | 125 | 414 | 1,700 | 1% each way |
| The model, 2,000,000 pings | 65.5 | 124.1 | 420 | 1,703 | |
| `scripts/bench-links field --seconds 200` | 66.3 | 124.8 | 435 | 1,708 | 2.00% |
| `scripts/bench-links field --seconds 150 --seed 1 --nat` | 66.4 | 124.8 | 462 | 1,719 | 1.96% |

p99 lies where the stalls begin to tell, so a few more of them move it far. `cellular` gave 81.9 to 119.9 ms.

What the published figures leave open was chosen so:

- **Stalls take 1.3% of the time,** and half are over 1.55 s. With 1% or less, stalls alone cannot put p99 at 414 ms.
- **A delay holds for 100 ms, and packets stay in order.** With a draw for each packet, every repair packet would be a
  fresh chance to be quick, which a real radio does not give.
- **"20 ms apart" is a round trip.** So a server's wire takes 5 ms each way, and that is part of a station's 66.
- **The proxy is on a TUN device.** The one before it held the roster's ports and rewrote each node's configuration,
  so it could not carry a station that dials from a port of its own choosing. The price is that it needs namespaces.

HTTP passes by the radios. That flatters this design, whose relay follows every station: neither those bytes nor that hop are counted.
