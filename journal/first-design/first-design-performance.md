# The first design's performance on one machine

**This is a record of the [first design](../agreement/second-design.md).** Its figures, commands and file names are those of its day. [docs/performance.md](../../docs/performance.md) says how things are now.

What a whole basin does on one machine: 32 reaches of 30 stations, 4 witnesses and 2 relays, each
its own process, talking over loopback with the default period (5 s) and Δ (150 ms). Slow links, the
worst epoch on them and 320 reaches are in [first-design-links.md](first-design-links.md).

Latency runs from an epoch's tick until a client of a relay holds the verified reading. Every answer
is checked. Costs are the mean over the honest stations, for one epoch; bytes include IP and UDP
headers. Unless a section says otherwise, the machine was a virtual one with 32 AMD EPYC cores that ran
nothing else, on a host shared with others.

## Targets

| Target | Measured | |
|---|---|---|
| Healthy: p99 ≤ 100 ms | 50 ms in the long run, 24 to 83 in short ones | met |
| Healthy: 20 times better than the baseline | 95, 29 and 80 times | met |
| 3 dead in each reach: p99 ≤ 600 ms | 323 ms | met, in a short run |
| 14 `mixed` liars: p99 ≤ 1 s, none missed, none over 4 s | 483 ms; none missed; slowest 3.8 s | met after 20 epochs of warm-up, not after 4 |
| 14 liars of each strategy: the same | at worst 759 ms; none missed; slowest 3.1 s | met, in short runs |
| The leader killed at a flood's peak; a swap under way: none missed | none; the leader's death costs [one epoch of 0.5 s](deputy.md) | met, in short runs |
| CPU for a healthy station-epoch ≤ 7 ms | 8.0 to 8.4 ms at best, up to 11.7 on a busy host | **missed** |
| A station's memory ≤ 16 MiB | healthy 14.1; up to 15.0 among `mixed` liars | met, in the stations that were watched |
| Memory flat over 30 minutes | 0.4 MiB more from epoch 40 to 1,200, and 0.1 from there to 3,600 | met |
| Bytes ≤ 20 KB healthy, ≤ 40 KB with 14 silent | 13.3 and 22.6 KB; the busiest station 38 and 48 | met by the mean, **not by the busiest** |

The CPU has no single cause. In a profile, a third went to the kernel, about half of that to waking
and switching threads; about 30% to curve arithmetic; and no other function reached 2%.

## Since elections and the deputy

The figures below this section predate them. `3e91ec2` and `a46be2a` ran in turn, three times each: 14 healthy
epochs of the whole basin, and beside it 16 of one reach with 14 `mixed` liars on cellular links. No answer was wrong.

| | Healthy p99 ms | CPU ms | KB | Cellular with liars: slowest ms | Missed |
|---|---|---|---|---|---|
| Before | 25.6; 25.6; none | 8.4; 8.1 | 13.1 | 905; 3,311 | 0; 0 |
| After | 27.0; 319; 24.5 | 8.5; 23.3; 8.0 | 13.2; 22.9; 13.2 | 2,123; 3,301; 1,032 | 0; **2**; 0 |

The host starved the machine during the second run after, and the third before, which never finished.
Otherwise a healthy epoch costs what it did. Sixteen epochs of `mixed` liars are too few to compare.

`6f5fd66` and `c7b19f1`, before and after appeals, steady ceremonies and the opening, ran in turn as
`scripts/bench --liars 14 --strategy mixed --epochs 14 --warm-up 6`. None of the 1,344 epochs of either was missed.

| 960 stations, 14 liars a reach | p50 ms | p99 ms | Slowest ms | CPU ms | Keys after, s |
|---|---|---|---|---|---|
| Before | 31; 34; 32 | 474; 750; 474 | 3,077; 3,077; 632 | 18.5; 18.4; 18.8 | 20; 15; 23 |
| After | 34; 33; 30 | 476; 638; 476 | 3,157; 3,117; 3,070 | 18.0; 17.8; 17.7 | 14; 16; 19 |

`e99e394` and `e565b00`, before and after spare hearings and cheaper shares, ran the same way, and neither missed any.

| | p50 ms | p99 ms | Slowest ms | CPU ms | A relay's CPU ms |
|---|---|---|---|---|---|
| Before | 35; 30; 30 | 474; 474; 475 | 3,111; 479; 3,080 | 19.6; 17.4; 16.9 | 107; 103; 108 |
| After | 36; 30; 31 | 488; 472; 751 | 530; 476; 3,087 | 19.4; 18.0; 17.7 | 145; 123; 132 |

So did `cec896d` and `c2e9b69`, before and after clearances and credit. Among liars a station now spends about 12% more, and which change costs that is not known.

| | p50 ms | p99 ms | Slowest ms | CPU ms | A witness's CPU ms |
|---|---|---|---|---|---|
| Before | 48; 25; 28 | 471; 751; 472 | 3,070; 3,086; 649 | 17.3; 16.2; 16.5 | 258; 246; 259 |
| After | 29; 30; 30 | 752; 749; 636 | 3,069; 3,089; 3,082 | 18.3; 19.3; 18.6 | 283; 295; 287 |

## The long runs

120 epochs after 20 of warm-up, at `e5ce736`. **The two basins ran at the same time** on the one
machine, 1,920 stations in all, so both look worse than they would alone.

```sh
cargo build --release --workspace
scripts/bench --liars 14 --strategy mixed &
sleep 20; scripts/bench --base-port 12000
```

| | Healthy | 14 `mixed` liars |
|---|--:|--:|
| Missed, warm-up included | 0 of 4,482 | 0 of 4,530 |
| Wrong answers | 0 in 335,931 checks | 0 in 210,040 checks |
| p50, p99, max ms | 28, 50, 136 | 49, 483, 512 |
| Slowest in warm-up, ms | 92 | 3,808 |
| Keys after, s | 14 | 17 |
| A station's CPU ms, mean and busiest | 9.4, 15.4 | 26.1, 91.8 |
| KB sent, mean and busiest | 13.3, 38.4 | 51.7, 138.3 |
| MiB at the end, mean and largest | 14.2, 14.7 | 14.7, 18.1 |
| A witness's CPU ms and MiB | 169, 86 | 483, 96 |
| A relay's CPU ms and MiB | 109, 54 | 130, 55 |

## Against the baseline

The [baseline](baseline.md), `6e92032`, has the slow agreement alone. In a checkout of
each commit in turn: `scripts/bench --epochs 12 --warm-up 4`. The host became busy part-way through.
The last column is how long the machine's 32 cores, added up, waited for the host's.

| Run | p50 ms | p99 ms | max ms | CPU ms | KB sent | keys after s | missed | waited s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| baseline | 2,414 | 2,428 | 2,431 | 19.7 | 132 | 9 | 0 | 47 |
| `e5ce736` | 22 | 26 | 27 | 8.4 | 13 | 9 | 0 | 4 |
| baseline | 2,414 | 2,416 | 2,417 | 18.5 | 132 | 9 | 0 | 2 |
| `e5ce736` | 43 | 83 | 87 | 11.7 | 13 | 10 | 0 | 141 |
| baseline | 2,419 | 2,532 | 2,751 | 26.1 | 133 | 41 | 2, in warm-up | 562 |
| `e5ce736` | 23 | 32 | 37 | 9.1 | 13 | 32 | 0 | 227 |

## Faults and liars

**These are short runs, made once each:** 8 epochs after 6 of warm-up, so 256 readings, of which the
p99 is the third slowest. The targets are set for 120 after 20. No run missed an epoch, warm-up
included, and none gave a wrong answer.

![Latency for each workload](first-design-performance/latency.svg)

| In each reach | p50 ms | p99 ms | max ms | max in warm-up | CPU ms | KB sent | keys after s |
|---|--:|--:|--:|--:|--:|--:|--:|
| healthy | 21 | 26 | 27 | 37 | 8.3 | 13.0 | 9 |
| 3 dead | 320 | 323 | 324 | 3,077 | 14.1 | 23.2 | 9 |
| leader killed, before it had [a deputy](deputy.md) | 22 | 3,074 | 3,074 | 42 | 11.5 | 27.4 | 9 |
| 14 `silent` | 320 | 325 | 326 | 3,073 | 13.8 | 22.6 | 8 |
| 14 `equivocate` | 172 | 734 | 3,066 | 3,079 | 12.2 | 19.9 | 10 |
| 14 `selective` | 410 | 759 | 765 | 909 | 17.4 | 30.9 | 9 |
| 14 `late-reveal` | 469 | 473 | 474 | 3,084 | 14.6 | 45.8 | 8 |
| 14 `bad-leader` | 22 | 26 | 36 | 3,082 | 8.4 | 13.9 | 8 |
| 14 `stall-signing` | 23 | 51 | 52 | 1,026 | 10.4 | 16.1 | 8 |
| 14 `hoard` | 29 | 45 | 53 | 211 | 11.6 | 14.7 | 8 |
| 14 `false-history` | 23 | 42 | 47 | 50 | 9.2 | 13.0 | 10 |
| 14 `flood` | 28 | 193 | 199 | 639 | 66.2 | 87.9 | 8 |
| 14 `bad-dealer` | 22 | 29 | 30 | 131 | 11.7 | 14.8 | 55 |
| 14 `mixed` | 42 | 562 | 3,077 | 3,092 | 17.8 | 29.6 | 12 |
| 14 `worst` | 472 | 476 | 478 | 3,521 | 16.9 | 46.0 | 9 |

```sh
scripts/bench --epochs 8 --warm-up 6                    # and for the other rows, add:
    --dead 3
    --kill leader --flood GAUGE.csv --flood-at peak     # here the Guadalupe at Kerrville, 2025
    --liars 14 --strategy NAME
```

[runs.csv](first-design-performance/runs.csv) has each run's commit.

- **A dead or lying leader costs one epoch of 3.1 s:** the slow agreement runs, and the leader is
  replaced. That is why the warm-up is slower than what follows. The liars are the first 14 stations
  by name, so they lead at first in some reaches and not in others.
  With only 4 epochs of warm-up such epochs reach the p99: `mixed` at `d7cc0b9`, 8 epochs beside a
  second basin, had p50 38 ms, **p99 3,078** and max 3,089, with none missed and none wrong.
- **Any absent station costs 2Δ in every epoch.** 3 dead and 14 silent are alike.
- **`selective` is the slowest that lasts,** at 0.76 s.
- **`flood` costs no time, but eight times the CPU and seven times the bytes.** A witness's CPU
  rises from 143 to 1,271 ms an epoch. A station gets about seven times the messages. Half of the cost is
  carrying them, a third is checking forged signatures, and we found [no waste worth removing](overload.md#floods).
- **`bad-dealer` delays the first key to 55 s,** of the 90 allowed, and used 840 CPU-seconds in all
  against a healthy run's 345. On 16 cores all were signing after 64 s; **on 8 there was no key after 109 s**.

## Swaps

`scripts/bench --epochs 8 --warm-up 4 --swap` replaces a station in all 32 reaches at once. At
`e5ce736` no epoch was missed and no answer wrong: p50 24 ms, p99 112, max 126. Spread over those 8
epochs, a station spent 19.8 ms and sent 41 KB an epoch, so a swap costs it about 90 ms and 225 KB.

An earlier run (`0809da6`) called `basin swap` in 8 reaches without telling the checker. The swaps took
4 to 9 s and no epoch was missed, but the checker counted 303 wrong answers. A repeat counted 304: 48 of saved
readings not returned and 256 of answers outside the API. Those that we read were the departed station
not serving later epochs, and rosters naming a newcomer that the checker did not know. Hence `--swap`.

## Memory

![Memory over 3,600 epochs](first-design-performance/memory.svg)

Memory is level. From epoch 200 to 3,600 a station went from 13.8 to 14.1 MiB, and a witness of one reach from
13.0 to 13.2. About 10.4 MiB of each is mapped from files, such as the program itself. Among 14 `mixed`
liars a station reached 15.0 MiB in 1,200 epochs. The earlier growth, which the tables on this page still
show, was [QUIC's unused streams](memory.md).

This was one reach with `--period-ms 500 --delta-ms 15` (twice that among liars), at `2a27372`. Two stations and
a witness were read from `/proc` every 20 s, on a machine overloaded by other work.

With 32 reaches and a 3 s period, at `6b36cdf`, a witness went from 49 MiB to 66 in about 90 epochs, as its
connections used each stream once, and stayed there for the 20 more that were watched. A relay held 55 throughout.

## The size of a reach

`scripts/bench --reaches 4 --stations N --epochs 8 --warm-up 6`, the four sizes side by side, at
`0809da6`. None was missed. Latency is higher than in the full basin; we did not find out why.

| Stations | p50 ms | max ms | CPU ms | KB sent | KB, busiest station | MiB | a witness's CPU ms for each reach |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 7 | 23 | 31 | 4.8 | 3.7 | 5.7 | 11.1 | 2.3 |
| 15 | 30 | 37 | 6.3 | 6.9 | 13.8 | 11.6 | 3.1 |
| 30 | 40 | 48 | 8.9 | 13.0 | 36.8 | 12.5 | 4.4 |
| 60 | 53 | 62 | 13.9 | 25.1 | 113.1 | 14.2 | 8.0 |

A station's cost is linear: each further peer adds about 0.17 ms and 400 bytes an epoch. The busiest
station's bytes grow faster, threefold when the reach doubles.

## Witnesses, relays, dams and the page

Healthy, 8 epochs after 6. None was missed, and no answer was wrong.

| | p50 ms | p99 ms | station CPU ms | witness CPU ms | relay CPU ms |
|---|--:|--:|--:|--:|--:|
| Defaults (`0809da6`) | 20.4 | 23.6 | 8.0 | 134 | 82 |
| Defaults (`47dc512`) | 21.4 | 25.9 | 8.3 | 143 | 76 |
| `--witnesses 0` (`8711ed8`) | 22.6 | 27.4 | 7.8 | | 81 |
| All 4 witnesses on one core, both relays on another (`0809da6`) | 24.8 | 29.5 | 8.3 | 113 | 65 |
| 14 dams, and 200 requests a second for the page (`0809da6`) | 21.6 | 26.0 | 8.4 | 141 | 420 |

**Witnesses cost nothing that shows over loopback.** On a real link they cost a round trip. They
stay on by default for what they guarantee.

**Dams and the page cost the main job at most 2.4 ms,** which is also how far the two plain runs
differ. Each dam followed all 32 reaches at both relays. The page's requests went to the measured
relay, uncached, and took it to 737 ms of CPU an epoch. `docs/serving.md` measures crowds.

**Reaches on a core.** With `taskset`, one core did the witnessing of 128 reaches (4 × 32) at 9%
load, and another the relaying of 64 at 3%. Beyond that we only extrapolate: at 4.2 ms a
reach-epoch for a witness and 2.6 for a relay, half a core carries about 600 reaches and 950. Liars
cut that: to 60 for a witness if every reach floods, and to 230 for a relay if every reach serves false history.

## Other trade-offs

Both sides of each were built and measured: [a star or all to all](star-or-all-to-all.md),
and [one signing attempt or several](signing-attempts.md).
