# The price of a wait

**The problem.** On a calm river the targets were only just met: 2.9 late epochs in 100,000 among the worst liars, and 7.8 and 8.3 beside a dead or a lying witness, against 5, 10 and 10.

## The signing had no slack left

We compared each simulated epoch that waited until the last call with the earliest moment at which all 16 honest radios could have answered its proposal.
In 900 such epochs a row, the signature came 12 ms after that moment at the median. Beside a faulty witness it came 142 to 153 ms after it, which is the stations' wait for a rival (A6).
An epoch is late when one radio stalls twice running, and that wait gives the second stall more time to begin. In the model it raises the risk of a whole wait from 11 to 25 in 100,000.

The wait for a rival stays. A station could skip it for a witness that it knows to be down, but a lying witness would then answer and withhold its precommit.
An earlier last call would weaken the range. So only the number of long waits that liars can force was left.

## The options

Honest radios mostly need short waits, and only long waits make epochs late. A steeper price makes the short ones cheaper, so a station needs to earn less.
The figures are from `cargo run -p basin-adversary --example waits`, over two million epochs. It takes two missing honest reports for 14 liars to gain a tie.

| Power of the share | Epochs to earn a whole wait | Late in 100,000, with and without a unanimous permit | Longest median wait, ms | Epochs with two reports missing: `field` | 3 times the stalls | 7 times | 10 times |
|--:|--:|--:|--:|--:|--:|--:|--:|
| | Free | 11.0, 25.3 | 1,875 | 13 | 228 | 3,154 | 10,686 |
| 2, as before | 38 | 4.1, 9.3 | 1,631 | 13 | 228 | 3,236 | 100,399 |
| 2 | 76 | 2.0, 4.7 | 1,197 | 13 | 228 | 136,834 | 458,253 |
| **4** | **64** | **2.4, 5.5** | **1,553** | **13** | **228** | **3,181** | **46,649** |
| 4 | 76 | 2.0, 4.7 | 1,494 | 13 | 228 | 4,525 | 82,530 |
| 8 | 114 | 2.4, 6.2 | 1,597 | 13 | 228 | 3,235 | 28,129 |

**We chose the fourth power and 64 epochs.** Liars can force 41% fewer whole waits, and no column of the range is worse.
Our first choice was 76, which looked as good as a free wait up to five times the stalls, and lost at seven. With the eighth power liars do better by aiming at a shorter wait, so it gains nothing more.

In the simulator, sleepers that lie by 90 mm put as many readings out of range before as after, on the same seeds: none of 6,000 on `field`, none of 6,000 at three times the stalls, and 2 of 4,000 at ten times.

## What it costs

A station that is late by under 1,480 ms is better off than before, and one that is always within 750 ms never runs out, where the limit was 430.
A station that often needs a longer wait is worse off: it earns a whole one in 320 s, and not in 190 s. Without allowance it can cost a reading 100 mm, as before.

## On real processes

234 reaches of 74 epochs made 7 of 17,316 epochs late among the worst liars, which is 40 in 100,000 and far above the model's 2.4. The three rounds had 4, 1 and 2.
The simulator made 4 late on as many reaches of that length, all at a reach's first wait, when the liars' records are clean. So about one new reach in 50 has one late epoch, and short runs cannot show the steady rate.
We did not keep which epochs were late on real processes, so that they have the same cause is an inference.
