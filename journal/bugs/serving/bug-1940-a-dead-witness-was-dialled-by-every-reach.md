# Bug 1940: every reach dialled a dead witness, and asked all witnesses for each miss

**Found by** a profile of a relay. With 260 reaches and all witnesses stopped, it made 17,400 connections a second.
On separate machines, with one dead witness and 383 of 834 reaches missing every epoch, a relay went from 19% to 35% of eight cores.

**Causes.**

1. Each reach has several loops for each source, and each loop tried again by itself, some after 200 ms.
2. A miss is settled only after its deadline. By then the stream had called the epoch unknown, and it never sent the miss. So the relay asked every source for it again and again, three questions at a time.

**Fixes.**

1. A loop whose source does not answer waits in `relay/src/silent.rs`. One question at a time stands for all reaches, five a second at most.
2. A follower's stream sends the outcome of an epoch that it has called unknown. The relay does not ask that source for the last epoch meanwhile.
   Waiting a period for any open stream would have been simpler. But a stream that has silently died would then delay readings by that period.

**Figures.** One run each of `scripts/bench-overload --reaches 30 --stations 11 --lying-reaches 30 --power-cut --processes 10 --times`, side by side. After the cut one witness is dead, and 18 reaches miss every epoch.

| The relay's CPU for an epoch of a reach, in ms | Calm | The three epochs after the cut | The next twelve |
|---|--:|--:|--:|
| Before | 5.6 | 9.7 | 11.1 |
| After | 5.4 | 6.8 | 9.1 |

**What is left.** A reach that misses every epoch still costs a relay more than one that signs. That rest has not been profiled. The copying of the stations' late reports from every witness is a guess.

**Tests.** `no_reach_asks_a_dead_witness_again_until_it_answers`, `a_thousand_reaches_share_each_attempt` and `a_miss_that_is_settled_after_its_deadline_comes_unasked`.
