# Trying to break levels without reports, signs of life and receipts

**The question.** Three changes had just ended wrong answers: [levels without reports](../relays/levels-without-reports.md), [signs of life across restarts](gauges-are-checked-once.md) and [receipts](../relays/receipts-for-reports.md). Did they bring new ones?
Each scene ran on real processes, with three stations, five witnesses and a period of 1 s. The first three also ran without their trigger, and were right then.

| Scene | Before the mend | The release before | Now |
|---|---|---|---|
| A relay's clock is a minute fast, and it reaches only its peer. The river is 400 mm over a stage | **No warning in 20 s,** and the highest stage was given as the middle one (2 of 2 runs) | Warns within 3 s | Warns within 0.1 s |
| One row is appended to each trace, 8 s before its time | **The reach stops a minute after that row,** and a restart does not help (1 run) | Signs on | Signs on |
| A relay starts with its clock a year ahead | **Its receipts cover the next 364.8 days** (2 of 2 runs). No deletion was staged, since that takes 17,280 epochs | Has no receipts | They end 17,280 epochs ago |
| A Modbus gauge without a counter moves every 6 s, has `max_age_s = 9`, and its station restarts at once | The next reading took 6.6 s (1 run) | Not run | 0.6 s |

The first was hidden from the tests because their charters have a tolerance of 0, with which the rule does nothing.

**What held.** Four gauges each went through a quick restart, a long one, and starts with the clock a day behind and a day ahead: one with a counter on still water, one that ripples, the slow one above, and one whose `identity.sign-of-life` could not be written. All 16 reported again. The slow gauge waits for its next move, and the others were back within 3.5 s. None of the four was revived by a restart once it had frozen.

A reach of 30 stations lost 15 with their disks. `plan` refused swaps, and named the runbook. With `rebuild` rows, the orders took 198 s on one busy core, and the reach then signed under its old key.

**How often `join` asks for the staff gauge.** Counted over every whole millimetre of a rightly configured gauge:

| Format and `valid` | Values that are a level in another byte order too |
|---|--:|
| The radar of the manual: `f32`, 0.25 to 15 m | 3.2% |
| `f32`, 0 to 20 m | 12.9% |
| `u16` or `u32`, 0 to 20,000 mm | 30.4% |

The refusal stays, since those are the very values at which a wrong order would pass unseen.

**Not tried.** A full disk under a station, receipts during a recovery, and the traffic of receipts while a station is out. A relay that has seen no flood still does not ask its peers. Asking would only narrow that known issue, and would let a lying peer draw an all clear from a relay that has had no flood.
