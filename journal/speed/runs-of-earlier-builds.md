# Runs of earlier builds

These figures stood in [the performance page](../../docs/performance.md). The product has changed since, and they have not been measured again.

## Real processes among liars

These runs are of commit `6cedab38`, which waited less for stations that were often late. They shared a 32-core AMD EPYC with other basins, and the machine was busy enough for the links' proxy to lag by up to 21 ms at p99. No answer was wrong, and no reading lay outside the honest range.

```sh
liars="scripts/bench --links field --relays 1 --liars 14 --strategy patient"
$liars --reaches 8 --warm-up 4 --epochs 49 --flood-spread-mm 450 --liar-error-mm 0 --habits="--quiet-epochs 8 --report-at-ms 3850 --relent"
```

| Scene | Basins | Late | On time | p50 ms | p99 ms |
|---|--:|--:|--:|--:|--:|
| A steep flood's first four minutes | 3 | 64 of 1,176 | 94.6% | 4,069 to 4,084 | 5,191 to 5,351 |

A dam followed the floods through the relay, and its registers were read 20 times a second. All 113,609 polls had quality 1 or 6.

The next table is of `scripts/bench --links field --liars 14 --strategy patient --reaches 7 --relays 1 --warm-up 0 --epochs 44`, three times, so 924 epochs for each row.
Those runs had four witnesses, and a build without the unanimous permit. No reading was wrong, or outside the honest range.

| Further options | Late | p50 ms | p99 ms | Station KB |
|---|--:|--:|--:|--:|
| None | 0 | 2,239 | 4,105 | 10.5 |
| `--burst-loss 10` | 1 | 2,247 | 4,032 | 10.9 |
| `--burst-loss 30` | 1 | 2,353 | 4,058 | 11.7 |
| `--nat --remap-ms 30000` | 0 | 2,256 | 4,054 | 11.6 |
| `--restart-epochs 5` | 3 | 2,273 | 4,208 | 12.9 |

In all, 99.89% were on time. A further run of the last row had none of 960 late, and a p99 of 3,994 ms. So few epochs cannot show a difference of one in a thousand.

## Lost towers

With `--cores 0.025`, four fifths of which calm already takes, none signed within 40 s at the last release. That run has not been repeated.

## A relay of 1,000 reaches

It took 1.1 to 1.9 cores. That figure is from before the relay was made cheaper. It now takes [half the CPU](../../docs/performance.md#costs-targets-and-floors) for 16 reaches.
For 200 reaches of the example `mock_witnesses`, whose feeds are full, it takes [less CPU and more memory](../speed/what-a-relay-costs.md) than 0.2.0 did beside it on two shared cores: 3.6 to 3.8 ms for an epoch of a reach against 5.5 to 6.0, and 235 MiB against 160.
