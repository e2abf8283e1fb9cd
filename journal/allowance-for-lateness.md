# An allowance for lateness

**The problem.** Liars made epochs late by forcing the wait for reports, after which all 16 honest radios had to answer in what was left of the period.
On a calm river they forced the last call in every epoch. In a steep flood they forced the overtime too, and about 3% of epochs were late.
No rule about one epoch helps, since liars that hold back look like honest radios that stall. But honest radios are seldom late.

**The decision.** Each station pays for the waits that it causes, from two saved balances (A2, A3). One account replaces the list of absences and the list of forfeited overtimes.
`last_call.rs` stays: it remembers nothing between epochs, and guards against fast clocks. There is no new setting.

The model is `cargo run -p basin-adversary --example waits`. It uses the product's radios and tariffs, and assumes that the spoilers are known.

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
| A free overtime, as before | 0 | 0 |
| A free overtime that ends at 2,375 ms | 0 | 16 (0) |
| **A paid overtime** | 0 | 0 |

In the simulator, with ten times the stalls, sleepers lied by 90 mm in 1,004 of 1,500 epochs, and by 400 mm in as many. No reading was out of range, before or after.
A station that really is late in most epochs does lose the wait. That can cost a reading up to 100 mm, or up to the tolerance once the station has spent its overtime too.

## The steep flood

In the model, a wait until 1,875 ms makes 0.01% of epochs late. Until 2,675 ms it makes 0.07%, until 3,525 ms 4.1%, and until 3,950 ms 8.5%. So the overtime's price is the fourth power of its share.
The table has the late epochs of one flood, at the liars' best aim.

| Rule, in the model | First minute | First 10 minutes | First hour |
|---|--:|--:|--:|
| Before: any one liar forces the overtime, and forfeits it after three late epochs | 0.96 | 9.9 | 42 |
| Only for stations that could move the level by 100 mm, which takes about seven on an even slope | 0.96 | 5.9 | 6.1 |
| Paid for, by itself. This is also the result of both rules where the honest gauges have a gap | 0.96 | 2.9 | 3.9 |
| **Both, on an even slope** | 0.36 | 0.37 | 0.61 |
| Both, with a square for the price and three whole overtimes saved | 0.49 | 0.51 | 0.74 |
| Both, with one whole overtime saved | 0.17 | 0.17 | 0.47 |
| A free overtime that ends at 2,375 ms | 0.01 | 0.04 | 0.30 |

The last two rows are faster, and weaken the range. One whole overtime does not cover radios that stall for 3.5 s in four epochs running, and a short overtime covers no such stall.

**The target of 99.5% is missed in a flood's first minute.** In the simulator, liars with clean records make 0.5 to 0.7 epochs of a flood late on an even slope of 450 mm, nearly all at its start. With a gap, and before the changes to the signing, they made about two late in the first three minutes.
A liar with a full balance cannot be told from an honest radio in its first long stall, so any rule that keeps the range gives it that overtime.

## What failed, or was not built

- **A strike for a long overtime** (`2b9d3c35`, removed in `b12c625d`). Where all 14 liars were late together, it cut the late epochs of 32 floods from 23 to 12. Where seven took turns with seven, it left 16 as 16.
  It also called honest radios that stall after liars with clean records, and the test of such radios then lacked a reading.
- **A trial signing during the overtime.** Liars would behave in the trial, and spoil the real attempt.
- **One budget for the whole reach.** Liars could spend it, and then lie while honest radios stall.
- **A long overtime only across a gap between reports.** Liars can stagger their lies, and then five stalled radios give an error of 200 mm.
- **No fine.** A liar that was always late spent each epoch's earnings in the next, and so held each epoch of a flood up for 400 ms past the last call.
- **Two slips.** A report that waited in a batch was charged as late, which would have kept an honest station in debt. And a bid at the end of an overtime left out the reports that had come during it.
