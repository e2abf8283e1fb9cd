# One rule for the places

**The problem.** A witness had two controllers. The one for its link and disk guessed from delays, and parked reaches on idle witnesses. The one for its CPU parked after three reviews of any backlog, and came back slowly.
Both ordered reaches by their late epochs, which each witness counts differently.

## The runs

Each row is **one run** on six cores of a busy virtual machine, with the data on tmpfs. A witness took about 0.2 cores in calm. The checker found no wrong answer in any.

```sh
scripts/bench-overload --reaches 64 --processes 4 --witness-threads 1 --times 2 --epochs 16 --busy 0.75 --recovery-epochs 8
```

| Rule | Waking | Of the capacity | Second half | Of 64, on time in the eight epochs after |
|---|---|--:|--:|---|
| The old one | At the tick | 48% | 43% | 17 17 18 19 21 23 22 24 |
| A deep cut, and places that follow the served reaches down while behind. 80 reaches | At the tick | 39% | 29% | 11 15 16 14 19 20 22 29 |
| A deep cut, and growth by idle time | At the tick | 45% | 44% | 22 36 41 38 54 51 51 57 |
| The same, a quarter of the reaches at a time | Ahead | 50% | 43% | 23 45 61 64 64 64 64 64 |
| Growth beyond the last cut's supply only by probes. A build ran beside it | Ahead | 45% | 54% | 23 39 59 64 64 64 64 64 |
| **That, with a first cut a tenth deeper, and a prompt second one, which is kept** | Ahead | 61% | 66% | 25 36 57 64 64 64 64 64 |

The last run had `--flooded-reaches 8 --rise-mm-per-min 400`, and all 128 epochs of its floods were on time. It also had a cheaper wait for reports, so its gain is not the rule's alone.
A build ran beside it, which raised the calm cost by about a tenth, and with it the supply.

## The choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| When to park | After three reviews if the calm load is far beyond the supply, and else after five periods | After three reviews of any backlog. In the model that parks for a spike, and beside a dead witness every parked reach is lost |
| The calm cost | The lower quartile of 12 periods, without bulk work | A mean, which a founding inflates, so that any backlog looks like a deep overload |
| How to see more supply | A probe of a few places, believed once the witness has used more than before | Idle time. On a shared core the threads were 5 to 20% busy at three quarters of their share, and the places swung between 14 and 36 |
| Which reaches go last | Those with an old unsigned permit | Late epochs, which count a blackout, and differ between witnesses |
| The disk | The same rule, with a served reach as its unit | No rule, which would leave a full disk with no remedy but a setting |
| The link | No rule here | The old one signed 2% of the capacity, and took a partition for a full link |

## Wrong guesses

- That the places should follow the served reaches down while the witness is behind. It begins no turns then, so the served reaches fall by themselves, and the places fell with them from 29 to 13.
- That threads without rest are overloaded. A witness with 24 reaches was 100% busy with waits of 25 ms, and had 72% of its capacity on time. Only the waits tell.
- That a backlog which shrinks needs no second cut. After the first cut one took 30 s to end. That patience now holds only before the first cut.

## What is open

- A full disk has run only in its model, where 88 to 90% of it goes to timely epochs. The witness parks after five periods, where the old rule took two, unless commits take over a third of a period (bug 1971).
- On a shared core the return takes up to five periods in the model, where the old rule took two (bug 1973). The first cut at twice the load keeps 45% of the capacity, where the old rule kept over 56%.
  Two changes were tried in the model alone, and not kept. Without the bound on wakings, the return takes two or three periods, but that bound guards against idle time that misleads on real shared cores. A shallower cut keeps 54%, and fails the test of a deep overload.
- Parking 40 reaches took a witness with a tenth of a core over 2 s, in which its served reaches waited.
- A parked reach has no level or bracket between its turns, and a rise of under 480 mm a day is no flood. A bracket needs the stations' reports, whose checking is a large part of an epoch's cost, so that was not built.
