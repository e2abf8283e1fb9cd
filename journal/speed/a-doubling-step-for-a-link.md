# A doubling step for a link's places

**The problem.** After a spell of loss, a witness added a twentieth to a seventh of its places in a period, and took 216 s to serve every reach again ([bug 2031](../bugs/links/bug-2031-a-witness-stays-parked-after-a-founding.md)).
Quicker steps of a fixed size [had filled a narrow link](a-full-link.md) again and again.

## On real processes

All runs are `scripts/bench-overload --reaches 24 --short-of link`, on four cores beside a compiler of lower priority, without link-time optimisation. Each figure is one run, and the kept rule has two. No answer was wrong.

- **A lasting full link** is `--times 2 --epochs 20 --busy 0.75 --recovery-epochs 24`. Afterwards the link has a third more room than the reaches need in calm.
- **A spell** is `--times 4 --epochs 4`. Afterwards the link has no limit.

| Rule | Of the capacity, behind the full link | On time in the 24 epochs after it | First epoch with every reach, after a spell |
|---|--:|--:|--:|
| Before | 14% | 25%. At 18 reaches the link filled, and none signed for six epochs | 15th |
| The step doubles. Loss takes back only the steps beyond the supply | 14% | 18%. The link filled at 9 reaches | |
| Kept: all young places are taken back, the step has a bound, and the rule outlasts the last step | 12% and 12% | 31% and 35%. In the second run the link filled at 19 reaches, and 2 were left | 10th |

Two further runs, one of the old rule and one of the kept one, are void: their calm already took three times the usual packets, while other basins shared the cores. In that of the kept rule, no reach signed in the last 18 epochs.

## The wrong guess

The doubling alone was worse than no change. One witness ran ahead of the others, reached every place, and so forgot that its link was narrow. Its lone reaches then kept its link full for over half a minute, and their repeats filled the others' links.
The witnesses that did take back their last steps lost no epoch by the attempt. So that became the rule for every step, and a witness now leaves the rule only once its last places are two periods old.

## In the model

The model has 1,000 reaches, and charges nothing for a waking.

| | Before | After |
|---|--:|--:|
| Periods until all are back, from two places after a founding's loss | 14 | 8 |
| The same at worst, after a link for 600, 500 or 100 reaches | 15, 18, 37 | 13, 13, 18 |
| Of such a link, used on time | 70 to 72% | 82 to 83% |

With a probe after four quiet periods and not eight, the return takes 9, 9 and 14 periods, and under 80% of a narrow link is used. That was not kept, since a probe costs far more on real links than in the model.

## What stands in the way

A waking takes two to three epochs' packets, in one burst. So a link with a third to spare loses packets at four wakings in a period, and the return over it still takes minutes.
