# 320 reaches on four witnesses

**The aim.** Four witnesses of 8 cores found and serve 9,600 stations that start at once. The first design made a quarter of the keys in four minutes, and never recovered ([first-design-links](../first-design/first-design-links.md#320-reaches)).

**The rig.** 21 virtual machines: one of 8 cores for each witness, 16 such for the stations, and one for a relay and `scripts/bench --attach --strict`. They were 2 ms apart, through tunnels that took
another core of each witness, and no radios. The benchmark used to begin listening only once all keys were made, and so never saw a first epoch. It now listens first.

| Commit | Reaches | Liars | Keys, s | Missed | p99 ms | Slowest ms | A witness's CPU ms for a reach and epoch | MiB |
|---|--:|---|--:|--:|--:|--:|--:|--:|
| `714f84e` | 32 | | 47 | 0 of 756 | 78 | 97 | 18.2 | 95 |
| | 320 | | 49 | 0 of 13,542 | 90 | 653 | 16.6 | 653 |
| `0c560bc` | 32 | | 2 | 0 of 384 | 73 | 91 | 18.5 | 91 |
| | 320 | | 12 | 0 of 9,353 | 96 | 731 | 17.2 | 634 |
| | 320 | 14 `mixed` | 16 | 2 of 4,485 | 558 | 2,019 | 47.7 | 868 |

Each is one run, and no answer was wrong. p99 is of the epochs from the fifth after the last key; the other columns count all. Nothing in the product was changed for these runs.

- **The first two waited 45 s for one reach.** One station's port was taken on its machine, so that reach founded with 29, by K2. The other 319 had their first epochs within 25 s.
- **The founding fills the witnesses** for about 12 s, in which each spends 52 s of processor time. The first plan's limit is 20 s, so somewhere above 500 reaches at once foundings should begin to fail and be retried.
- **Among liars `r08` and `r16` missed their first epoch,** and nothing later. The run was not repeated, and the cause is not traced. Liars begin to lie in that epoch, and the 16 honest are then all needed,
  while the witnesses are still full of other reaches' foundings.
- The liars' gauges read true in that run, so it says nothing of the honest range.
