# A station's memory

**The problem.** A station's private memory grew from 2.4 to 3.7 MiB over 3,700 epochs, and no run showed where that ends.

**The runs.** One calm reach of seven stations at `ee046f12`, with `--period-ms 200 --delta-ms 10`.

Under `heaptrack`, the live heap was level over 1,500 epochs: 579 to 582 KB at a station, 921 to 939 at a witness, and 892 at a relay, with a passing peak of 10 MB.
So nothing leaks by the epoch. The growth is memory that the allocator has touched and kept.

| `RssAnon` in MiB, after epochs | 100 | 2,100 | 6,900 | 13,200 | 17,700 | 22,100 |
|---|--:|--:|--:|--:|--:|--:|
| Station | 2.2 | 3.6 | 3.8 | 3.9 | 3.9 | 4.0 |
| Witness | 2.6 | 3.4 | 4.0 | 4.3 | 4.3 | 4.4 |
| Relay | 3.0 | 5.2 | 6.3 | 7.1 | 7.2 | 16.8 |

That is 30 hours' worth of epochs, but only 74 minutes, so it shows nothing of work that is done once a day.
The relay gained its last 9.5 MiB in one step, an hour after its start. That is the size of its passing peak, but the step was not traced.
