# Waking ahead of the tick

**The problem.** A waking with its parking cost 3.5 to 3.9 epochs of a witness's work, where two notices and one vote would be about 0.8. The witnesses woke at the tick, with the parked epochs open. So they bid turn after turn while C6 barred the level, every station asked the time and was held, and every station sent its record. The target was 1.6.

## What each step gained

The simulator counted the messages that one witness sends, and those that it gets from stations, in a reach of 30 on local links. Each row is 12 turns of three epochs in 22. A calm epoch has 113 messages.

| Step, each added to the last | A waking, in epochs' messages | The first epoch, ms |
|---|--:|--:|
| Waking at the tick | 5.10 | 775 to 1,581 |
| Witnesses wake 0.6 periods ahead, one notice carries the time, only those on duty send the proof, and the record waits | 2.43 | 22 to 26 |
| A station begins no epoch that too few witnesses serve | 2.03 | 22 to 23 |
| It asks no parked witness the time, when a message overtakes the notice | 1.91 | 22 to 23 |
| It passes over the parked epochs for its promise and its nonces | 1.71 | not noted |

An earlier trial had shown that the parts of the second row do harm without the waking ahead, so they were not tried apart.

Real witnesses had one worker each, on loopback and on four cores of a crowded machine. A temporary probe added up the workers' CPU by the epoch of the turn. The reaches that were always served gave the price of an epoch, 13 ms. Each row is one run.

| Build | Window | Wakings, over five witnesses | A waking, in epochs |
|---|---|--:|--:|
| The first four rows, 44 reaches | Before most records and pages were due | 270 | 1.24 |
| | Records and pages at their lasting rate | 540 | 2.22 |
| All rows, no knock at the waking, and no second message of the record in a turn, 22 reaches | Before most records and pages were due | 247 | 1.17 |
| | All eight minutes, with 0.7 of the records' lasting rate | 392 | 1.61 |
| | The last four, with 1.3 of that rate | 201 | 2.13 |

So a waking itself costs about 1.2 epochs. With the records and pages that lasting turns bring, it costs about 1.9 by interpolation, and **that misses the target.** They are work for the parked epochs, which falls into the turns. A record costs its signatures whenever it is sent, so waiting saves only packets. A witness now checks a message's signatures as one batch, which was not timed by itself.

## On radios

The simulator ran 60 turns on `field` links, and 60 epochs without parking. Each cell is one run. No reading was outside the honest range.

| | Honest: on time, p50, p90 | 14 `patient` liars, 300 mm off |
|---|---|---|
| Never parked | 60, 325 ms, 409 ms | 60, 2,105 ms, 3,315 ms |
| A turn's first epoch | 60, 309 ms, 393 ms | 60, 2,098 ms, 2,583 ms |
| Its second | 60, 333 ms, 410 ms | 60, 2,112 ms, 2,657 ms |
| Its third | 60, 327 ms, 389 ms | 59, 2,106 ms, 2,643 ms |

A turn ends at 4,375 ms, so an epoch that is slower than that is lost there.

## Options

| Option | Result |
|---|---|
| Searches rest for a period | Not built. With the proof beside the notice, stations asked for nothing. A witness sends 7 requests, and needs them if it lacks the last reading |
| The notice 2Δ before the tick | 4Δ was taken, which leaves time to ask when a notice is late |
| Hold back everything for the stations until the notice | Not built. An unsigned permit would hold up the first epoch, and A8 would need a new argument. A call for a page now brings the notice forward too |
| Vote `missed` on the epoch of the waking before its deadline | Not built. It would save one vote and a proof, but a lone witness that wakes would vote against an epoch that the others sign |

`crates/protocol/tests/waking_model.rs` tries every schedule with two parkings or wakings. With three it passed too, in 100 s. Each of its three conditions is needed.

## Wrong guesses

- That a station could wait for three notices before it took the open epoch for lost. One witness's early notice brings the proof of the time, and the stations then reported for that epoch.
- That the notice always comes first. A proof on another packet overtakes it.

## A crowd's return is still dear

All 30 stations of a reach were started again after 20 epochs, four times. The first whole epoch was on time, in 23 ms. But the return cost a witness 630 messages beyond its epochs, or 5.8 epochs, before any handshake is counted.
Of those, 120 are greetings and their answers, which take 580 KB: each station greets each witness twice, and all five send the same outcomes. About 230 are the log's offers and acknowledgements. So a return needs a greeting that asks only one witness for the outcomes. That was not built.
