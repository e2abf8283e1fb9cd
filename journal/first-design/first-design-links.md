# The first design on real links, its worst epoch, and 320 reaches

**This is a record of the [first design](../agreement/second-design.md).** Its figures, commands and file names are those of its day. [docs/performance.md](../../docs/performance.md) says how things are now.

[first-design-performance.md](first-design-performance.md) has the figures for one machine. These are for slow links, and for several machines.

## One reach on cellular links

Thirty stations, four witnesses and a relay, each on its own one-core virtual machine. The MTU is
1500, round trips are 80 to 120 ms, 1% of packets are lost each way, and every station and witness
has 5 Mbit/s. Δ is 150 ms. Liars' gauges read a metre high. Latency is at a client of the relay,
over 200 epochs after 20, every answer checked. The machines' processors differ by up to a factor
of two and also carry the network's tunnels, so CPU is not comparable with other pages.

```sh
basin init river --reaches 1 --relays 1 --hosts hosts.txt       # then copy river/ to each host
basin up river --detach --host NAME [--liars liars.json]        # on each
scripts/bench --attach river/cluster.json --epochs 200 --warm-up 20
```

`scripts/bench --links cellular` makes much the same links on one machine.

| Liars | Where they sit | Commit | Missed | p50 ms | p99 ms | max ms | KB sent |
|---|---|---|--:|--:|--:|--:|--:|
| None | | `d7cc0b9` | 0 | 526 | 618 | 625 | 61 |
| None | | `ac7db09` | 0 | 568 | 663 | 689 | 57 |
| 14 `mixed` | stations 1 to 14 | `d7cc0b9` | 0 | 726 | 930 | 1,031 | 237 |
| 14 `mixed` | stations 1 to 14 | `0809da6` | 0 | 663 | 944 | 953 | 198 |
| 14 `mixed` | the first 14 leaders | `2ce15da`, a new reach's first 71 epochs | 0 | 709 | **3,356** | 3,356 | |
| 14 `mixed` | the first 14 leaders | `d7cc0b9` | 0 | 684 | **3,454** | 3,474 | 245 |
| 14 `mixed` | the first 14 leaders | `ac7db09` | 0 | 602 | **3,362** | 3,429 | 234 |
| 14 `flood` | stations 1 to 14 | `0809da6` | 0 | 887 | 968 | 1,109 | 632 |
| 14 `worst` | the first 14 leaders | `ac7db09` | 0; **1 in the warm-up** | 948 | 1,052 | 1,421 | 289 |

No answer was wrong. KB are the mean for an honest station and an epoch, with headers.

The targets are none missed, and p99 within 1.5 s. **With the liars as the first 14 leaders, p99 misses
that.** Each lying leader can force one slow epoch of about 3.4 s before it is deposed, and `mixed`
liars took about 40 epochs to use theirs up. No other epoch after the warm-up took over 1.3 s. The
order of leaders is shuffled, so liars that did not pick their stations for it hold about one turn;
stations 1 to 14 happen to hold none.

**Bytes.** Two repair packets follow each message of an epoch, so that a lost packet costs no time
([why](one-trip.md)). A healthy station then sends about 60 KB an epoch, which is 30 GB a month,
and the leader three times that. No 10 GB plan holds it at a 5-second period.

### Behind the proxy

Several reaches shared one machine, with other work. The liars are stations 1 to 14. The proxy of these commits
lost 1% of the packets between two stations, where two radios lose 2%, and gave witnesses 5 Mbit/s.

| Liars | Commit | Missed | p50 ms | p99 ms | Slowest ms |
|---|---|--:|--:|--:|--:|
| None | `0443444` | 0 of 131 | 412 | | 537 |
| 14 `flood` | `0443444` | **1 of 24** | 634 | | 1,235 |
| 14 `mixed` | `e99e394` and `0443444`, ten reaches | **6 of 612** | 572 to 848 | | 3,589 |
| 14 `mixed` | `8015234`, eight reaches | **3 of 448** | 554 to 748 | | 3,878 |
| 14 `mixed` | `cec896d`, three reaches on five cores | 0 of 180 | 698 | **3,922** | 3,966 |
| 14 `mixed` | `8cb0743`, the same, at the same time and with the same lies | 0 of 180 | 672 | 962 | 2,113 |
| 14 `mixed` | `c6d0842`, six reaches on ten cores | 0 of 360 | 647 | 977 | 2,231 |

Each of the earlier misses among `mixed` liars that was traced followed a flood, which leaves one honest station's downlink full. Such a station is a 15th
fault, so nothing is promised. It now [follows the others](stragglers.md) where it can, and from `6f2730e` on it
[holds back a peer that sends garbage](downlinks.md). In the two runs with the same lies, epochs over 2.5 s went from 17 to none. Liars who send only well-formed messages are not held back.

Old and new then took turns on an idle 32-core machine, with twelve reaches of 14 `mixed` liars, their ticks spread, for 28 epochs. No answer was wrong.

| Three runs each | Missed, of 336 | Over 2.5 s | p50 ms | p99 ms | The machine's processor s |
|---|---|---|---|---|---|
| `cec896d` | 4, 1, 1 | 26, 27, 40 | 700, 693, 708 | 3,847, 3,318, 3,881 | 1,818, 1,621, 2,084 |
| `53dc260` | 0, 0, 0 | 1, 0, 0 | 639, 682, 674 | 1,289, 1,908, 928 | 1,802, 2,136, 2,183 |

The processor time includes the liars and the proxies. Four of the six misses came in the run in which the host took most time from the machine.

**A starved machine misses epochs, with old code or new.** With one tick for all and about a core for each reach, one epoch in six was missed.
The proxies then run late themselves, and the script says so. [The journal](downlinks.md) has those runs, and some in which the new code did worse.

## The worst epoch

The liars are the next 14 leaders and have a clean record. The leader forces the slow agreement, they
reveal late, their coordinators keep the signers busy, and one of them spoils each signing attempt.
It happens once while the honest stations stay up: afterwards the honest coordinator knows them, and a slow epoch takes 3.4 s.

| Where | Latency |
|---|---|
| Simulated links, to the first honest station, 12 seeds | 4,271 to 4,589 ms |
| The same with hops of 55 to 75 ms, which is up to Δ/2 | 4,604 to 4,991 ms |
| The machines above, to the relay's client, `worst` liars at `2ce15da`; it came about in 2 of 4 fresh reaches, twice in each | 4,776, 4,800, 4,824 and 4,903 ms |
| One machine behind the proxy, a new reach's first epoch, at `0443444` | 4,708, 4,723 and 4,789 ms |
| The machines above, before signers were asked ahead | 4,958 to 4,982 ms in 3; on another day 5,033 to 5,133 ms in 10 |

**It meets the 5-second deadline with 0.1 to 0.2 s to spare,** which is no more than two days' machines differed by.
These simulated links have no downlinks, the simulator charges nothing for CPU, and here each signer also answers 14 lying
coordinators on one slow core. Liars who also fill the downlinks can take that slack. A period of 5.5 s is safer.
[What was tried](signing-attempts.md).

**The largest burst** that liars got from an honest station within one Δ was 58 KB, in the simulator,
not counting repair packets. A coordinator now adds up to 17 KB of requests to it. The link carries 94 KB in that time. It was 83 KB before a new term's
proof was handed out gradually and permits stopped going to signers that were about to get one.

```sh
cargo test -p basin-adversary --test worst_epoch -- --ignored --nocapture
basin-sim run --stations 30 --witnesses 4 --lying-witnesses 0 --liars 14 --lie late-reveal \
    --liars-lead true --links cellular --weather fair --seeds 2 --epochs 3
scripts/bench --links cellular --reaches 1 --liars 14 --strategy worst --pick leaders   # the slow epochs that follow it
```

## Choosing Δ and the period

Δ must cover the slowest hop, the time to send 36 KB, and the difference between clocks, with room to
spare. The worst epoch takes about 21Δ and 13 of the slowest round trips. The last column is
simulated, over 12 seeds, by the first command above.

| Link | Round trip | Loss | Uplink | Δ | Period | Worst epoch |
|---|---|---|---|---|---|---|
| Wired | 10 to 30 ms | 0.1% | 20 Mbit/s | 60 ms | 2.5 s | 1.6 s |
| Cellular | 80 to 120 ms | 1% | 5 Mbit/s | 150 ms | 5 s; 5.5 s for the very worst | 4.6 s |
| Weak cellular | 200 to 300 ms | 2% | 1 Mbit/s | 500 ms | 20 s | 15.2 s |
| Satellite | 600 to 700 ms | 1% | 2 Mbit/s | 750 ms | 30 s | 24.0 s |

**How close is a reach to its Δ?** `basin_report_delay_ms` is the longest that a station has waited
for 16 reports in the last 12 epochs; compare it with `basin_delta_ms`. Liars cannot raise it. When
the wait passes two thirds of Δ in half of those epochs, the station shows a warning in
`basin status` and counts it in `basin_warnings`.

## 320 reaches

One basin of 9,600 stations, in eight groups of 40 reaches (`basin init --reaches 320 --group-size 40
--relays 1`). Each group ran on one 8-core machine with its own four witnesses and relay. A ninth such
machine ran a basin of 32 reaches. Reaches were started 1.5 s apart, and each group was measured with
`scripts/bench --attach` for 60 epochs, at commit `75042f7`.

| | 32 reaches | 320 reaches, range over the groups |
|---|---|---|
| Missed | 0 of 1,920 | 0 of 19,200 |
| p99 | 29 ms | 24 to 28 ms |
| A station's CPU for an epoch | 6.0 ms | 5.0 to 5.9 ms |
| A station's bytes for an epoch | 13.0 KB | 13.0 to 13.1 KB |
| A station's memory | 13.6 MiB | 13.6 MiB |
| A witness's CPU for a reach and epoch | 3.0 ms | 2.5 to 3.0 ms |
| A relay's CPU for a reach and epoch | 2.4 ms | 1.7 to 2.2 ms |

The benchmark also counted up to two warm-up epochs in each run as missed. All were signed, and no
epoch that its client heard in the warm-up took over 36 ms, so they were probably under way when it attached.

**Fewer machines did not hold it, though they were four fifths idle.** Making keys is what does not fit:

- Five machines started at once, with four witnesses for all 320 reaches, had about a quarter of the keys
  after four minutes. Each witness filled its core, with 9,600 connections and 0.9 GB. That version also
  bunched the ticks of neighbouring reaches.
- Three machines, starting one reach a second each, had under half of the keys after four minutes.

Neither run showed signs of recovering. A machine that is short of CPU makes its stations late, late
epochs and failed ceremonies cost several times what healthy ones do, and that keeps it short. Since these runs
[they cost less](overload.md): 120 stations on a core recover, and 240 still do not. Stations in
the field have a machine each, but witnesses are shared: commission reaches a few at a time, and give
a witness no more than about 40.
