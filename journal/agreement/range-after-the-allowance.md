# The range, checked after the allowance

**The question.** Did the [allowance for lateness](allowance-for-lateness.md) or [the left-out view](leaving-a-view-out.md) make "in range" weaker than in the last release? The allowance did, in two ways, and both are mended.

## On real processes

Each run had 30 stations and four witnesses on loopback. The table gives the levels that were out of range.

| Scene | Last release | Before the fix | Without the trigger | After the fix |
|---|--:|--:|--:|--:|
| 14 gauges read 450 mm high, and three honest stations are paused for 3.5 s at every tick | 0 of 20 | 10 of 20, by 450 mm | 0 of 10 | 0 of 10 |
| 14 gauges read 90 mm high. Their clocks, the witnesses' and one honest station's are 2 s ahead | 0 of 12 | 7 of 24, by 90 mm | 0 of 12 | 0 of 12 |

The first came from paying for the overtime, and the second from paying after the fifteenth report.
The tests are `a3_radios_that_are_slow_in_every_epoch_keep_the_overtime` and `a2_fast_clocks_drain_no_honest_allowance`. Both failed before the fix.

## What held

Each of these is now a test in the simulator.

- Five witnesses whose links stall for 1.8 s at 12 ticks running drain no allowance.
- Three radios that reach only the witness whose view is left out still count, in 12 epochs of 12.
- Staggered lies gain 100 mm at most from the rule that the late reports must be able to move the level, in five scenes.

The rest is by reading. A station pays only while its own report is missing, so a lying witness or station can make it pay for no more than its real delay.
Any four views include two honest ones beside two liars, and each of those has every timely report.

## What is weaker, by design

A station that has used up its allowance must be timely, or a level can be up to 100 mm out of range. The last release waited for it until the last call.
That takes a delay of over 430 ms in epoch after epoch, or three outages in quick succession, and a witness that is kept waiting.
A witness whose processor stalls between the sixteenth report and the rest charges the rest for that time. That was not run, and neither was a parked reach.
