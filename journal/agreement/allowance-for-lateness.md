# An allowance for lateness

**The problem.** Liars made epochs late by forcing the wait for reports, after which all 16 honest radios had to answer in what was left of the period.
On a calm river they forced the last call in every epoch. In a steep flood they forced the overtime too, and about 3% of epochs were late.
No rule about one epoch helps, since liars that hold back look like honest radios that stall. But honest radios are seldom late.

**The decision.** Each station pays for the wait up to the last call, from a saved balance (A2). The overtime stays free, and a station loses it for an hour after three late epochs (A3).
`last_call.rs` stays: it remembers nothing between epochs, and guards against fast clocks. There is no new setting.

The model is `cargo run -p basin-adversary --example waits`. It uses the product's radios and tariff, and assumes that the spoilers are known.

## The wait up to the last call

A wait costs the square of its share of the whole wait. A station earns one whole wait in 38 epochs, and can save six.
These figures are the simulator's, on `field` links, for the allowance by itself (`53570a89`). The rows with liars also include the change to the forwarding of reports.

| Scene | Before | After |
|---|--:|--:|
| 14 `patient` liars, 400 epochs: p50 and p99 | 2,240 and 4,030 ms | 522 and 2,535 ms |
| The same: a station's bytes in an epoch | 11,054 | 8,605 |
| Three honest stations keep rebooting, 240 epochs: p50 | 2,236 ms | 483 ms |

Stations are no longer sent the reports that miss a close on under 24. Witnesses still pass late reports to each other and to the relays, because a dam's bracket needs them.

**The range is no weaker on these radios.** The table counts the epochs of two million in which two or more honest reports were missing, which is what 14 liars need for a tie. The count for three, which they need to win, is in brackets.

| Rule, in the model | `field` | Three times the stalls |
|---|--:|--:|
| A free wait, as before | 13 (0) | 228 (0) |
| **The allowance** | 13 (0) | 228 (0) |
| A third of its earnings | 13 (0) | 1,652 (10) |
| **A free overtime, as before** | 0 | 0 |
| A free overtime that ends at 2,375 ms | 0 | 16 (0) |
| A paid overtime | 0 | 0 |

In the simulator, with ten times the stalls, sleepers lied by 90 mm in 1,004 of 1,500 epochs, and by 400 mm in as many. No reading was out of range, before or after.
A station that is over 430 ms late in every epoch does lose the wait in the end. That can cost a reading up to 100 mm.

## The steep flood

In the model, a wait until 1,875 ms makes 0.01% of epochs late. Until 2,675 ms it makes 0.07%, until 3,525 ms 4.1%, and until 3,950 ms 8.5%.
The table has the late epochs of one flood, at the liars' best aim.

| Rule, in the model | First minute | First 10 minutes | First hour |
|---|--:|--:|--:|
| Before: any one liar forces the overtime, and forfeits it after three late epochs | 0.96 | 9.9 | 42 |
| **Only for stations that could move the level by 100 mm,** which takes about seven on an even slope. Where the honest gauges have a gap, one is enough, and the first row holds | 0.96 | 5.9 | 6.1 |
| Also paid for, on an even slope (`b41ab38d`) | 0.36 | 0.37 | 0.61 |
| The same with a gap | 0.96 | 2.9 | 3.9 |
| Paid for only in late epochs, on an even slope (`5208594b`) | 0.95 | 4.9 | 14 |
| The same with a gap | 0.96 | 9.9 | 30 |
| A free overtime that ends at 2,375 ms | 0.01 | 0.04 | 0.30 |

**The paid overtime was built, and lost.** A station could save two whole overtimes and earned one an hour. The price was the fourth power of the share.
The model found its range no weaker, because the model's radios stall independently from epoch to epoch. A congested tower does not.
On real processes, three honest stations were paused for 3.5 s at every tick, beside 14 gauges that read 450 mm high. Every epoch was on time.
The last release signed all ten levels in range. With the paid overtime, the sixth and all later ones were 450 mm out.

To pay only for late epochs mends that scene. But liars then aim at a cheaper overtime, and get more late epochs on an even slope. And a radio that takes over 3.75 s loses the overtime after two late epochs, where it had three.
So the count of late epochs is back. As before, one is enough if the wait was in vain. We first left that out (`5857c1b2`), since a liar can report at the last moment instead. But a partition then held three epochs until the overtime's end, and not one.

That gives up what the paid overtime had gained. These are the simulator's late epochs, from the same seeds:

| Scene | Paid (`84bdcbc3`) | Free | Free, if a wait in vain counts as one (`5857c1b2`) |
|---|--:|--:|--:|
| An even slope, the first minute of 80 floods | 19 of 960 | 58 of 960 | 91 of 960 |
| The same, the first hour of four | 0 of 2,880 | 4 of 2,880 | 12 of 2,880 |
| A gap, and liars that take turns, the first hour of four | 9 of 2,880 | 29 of 2,880 | 83 of 2,880 |

The last column is about what liars would get by reporting just before the overtime ends.

**The target of 99.5% is missed, and no rule for the wait can meet it with this range.** Liars that are late beside honest gauges which differ look just like honest radios that are late beside lies.
Both send the same reports at the same times, so it does not help to look afterwards at whether the late reports mattered. A gain must come from signing faster after an overtime.

**Why the 100 mm holds with fewer overtimes.** The witness puts all the awaited reports at the lowest level that it holds, and then at the highest. If the honest reports would then outnumber the lies, the first result is not above the honest range and the second is not below it.
It waits unless its level is within 100 mm of both. If the lies would still be as many, no wait ever assured the range.

## What failed, or was not built

- **A strike for a long overtime** (`2b9d3c35`, removed in `b12c625d`). Where all 14 liars were late together, it cut the late epochs of 32 floods from 23 to 12. Where seven took turns with seven, it left 16 as 16.
  It also called honest radios that stall after liars with clean records, and the test of such radios then lacked a reading.
- **A trial signing during the overtime.** Liars would behave in the trial, and spoil the real attempt.
- **One budget for the whole reach.** Liars could spend it, and then lie while honest radios stall.
- **A long overtime only across a gap between reports.** Liars can stagger their lies, and then five stalled radios give an error of 200 mm.
- **No fine.** A liar that was always late spent each epoch's earnings in the next. With the paid overtime, that held each epoch of a flood up for 400 ms past the last call.
- **Payment from the fifteenth report.** Fourteen liars and one honest station whose clock was 2 s ahead made fast witnesses charge all the timely stations. From the seventh epoch on, levels were 90 mm out of range. Payment now begins after the sixteenth, as the last call does.
- **Two slips.** A report that waited in a batch was charged as late, which would have kept an honest station in debt. And a bid at the end of an overtime left out the reports that had come during it.
