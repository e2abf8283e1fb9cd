# A station's messages

**The problem.** A healthy station's messages took 4.3 KB an epoch before any header, and 16.7 KB among `patient` liars. The target was 5.5 KB with headers and repairs, and 12 KB among liars.

**The floor** for these rules is about 1.9 KB of content: the proposal (1,240 bytes), four reports with one nonce (360), four echoes (64), half a call and share (200) and the signature (76). It is now 2.3 KB.

Unless they say otherwise, figures are from `basin-sim measure --first-seed 1000`, which now counts content by kind. "Healthy" is 144 epochs on `cellular`, and "patient" is 864 among 14 such liars on `field`.

| Content, bytes an epoch | Healthy, before | After | Patient, before | After |
|---|--:|--:|--:|--:|
| Proposals | 2,217 | 1,239 | 1,390 | 835 |
| Calls and shares | 822 | 240 | 9,747 | 1,267 |
| Reports | 556 | 426 | 556 | 556 |
| Reports for scoring | 0 | 0 | 3,487 | under 85 |
| Echoes | 64 | 64 | 855 | 85 |
| Signatures | 307 | 87 | 311 | 131 |
| All, with the log, pages and positions | 4,269 | 2,299 | 16,694 | 3,158 |

The proposals and the size of a call fell by half-aggregation and FROST3, which have their own entries.
Before, the content on `cellular` among 14 liars was 3.9 KB for `silent`, 4.2 for `equivocate`, 5.0 for `stall-signing`, 5.2 for `selective`, 7.3 for `flood`, 9.4 for `worst`, 11.7 for `late-reveal`, and 35.5 for `mixed`, of which 28.9 were ceremonies.

## Each change

Each is measured against the commit before it, or by its own kind of message.

| Change | Gain |
|---|---|
| Only its maker sends a signature or a page | Healthy: from 9,733 to 8,681 bytes with headers |
| Reports for scoring come from the witnesses on duty, and none that missed the last call | Patient: 3.4 KB of content. Healthy on `field`: from 250 bytes to 97 |
| The permit goes only until the first share | Patient: about 135 bytes a call |
| Suspects are tried ever more slowly, and witnesses off duty join later | Patient: from 7.2 calls to 4.6. With a lying witness from 9.9 to 5.2, and from 3 proposals to 1.5 |
| Cheaper lanes, and nonces only for those on duty | Healthy: from 8,681 to 6,968 with headers |
| Prevotes only in late echoes, and no repair of a report after a slow epoch | Patient: from 6,628 to 4,289 sent, with headers |

## What it costs

| Late epochs; p50; p99 ms | Before | After |
|---|---|---|
| Patient, 864 | 1; 2,236; 4,016 | 1; 2,235; 4,016 |
| With a lying witness, 576 | 0; 2,628; 4,328 | 0; 2,621; 4,334 |
| With a coordinator that dies, 256 | 0; 2,284; 4,214 | 0; 2,304; 4,056 |
| The first 12 epochs of 30 reaches, before the last change above | 1; 2,454; 4,467 | 1; 2,465; 4,271 |
| Healthy | 0; 540; 690 | 0; 545; 686 |
| Three dead | 0; 633; 786 | 0; 635; 683 |
| Seven witnesses, 72 | 0; 553; 562 | 0; 556; 603 |

- A healthy p90 rose from 546 to 590 ms, because a witness that loses two reports waits for them. Repairs would cost 0.7 KB, or 1.2 KB with seven witnesses.
- Liars whose reports always miss the last call are now scored as unheard, where they were scored by their levels. They could have had that before, by reporting later still.
- A station takes a witness to be in touch for five periods of silence, where it was three (T3).

## Pacing the attempts

Late epochs are too rare to count in the simulator. These are from a copy of the model in `examples/schedules`, with 43,200 epochs on the same stalls, and liars who always spoil.

| Margin that makes a suspect | Who hurries 15Δ before the deadline | Late | p99 ms | Calls |
|---|---|--:|--:|--:|
| No pacing | | 19 | 3,961 | 6.8 |
| 48 | All four | 20 | 3,960 | 5.3 |
| 96 | Two | 20 | 3,960 | 4.4 |
| 48 | Two | 20 | 3,960 | 4.2 |
| **16** | **Two** | 18 | 3,962 | 4.1 |

Four other schedules had no more late epochs either. Their p90 rose by up to 70 ms, and one's p99 by 48. A margin of 1 saved 0.3 to 0.5 calls more, and cost p90 up to 70 ms more.

## Reports only to signers and spares: lost

The commit "Try sending the reports only to signers and spares" lets a third of the stations rest in each full epoch. It was measured before half-aggregation, which halves what it can save.

| | To all | To 20 |
|---|--:|--:|
| Healthy, bytes with headers | 6,098 | 5,589 |
| Seven gauges a metre off: flagged, of 21 scores | 14 | 0 |
| 14 `stall-signing` liars: p50 ms, and bytes | 546, and 6,921 | 993, and 16,847 |

A station must see 62 of a page's 72 epochs to score, so nobody scored. Resting one epoch in eight would leave no slack, and save under 0.2 KB.
Resting for whole pages leaves fewer than the 15 honest accusers that a flag needs. The third row could be mended, by waking the stations with the best records.

## Processor time

`perf` on a healthy witness gave the protocol 23 of 75 ms, and the rest to wakes, packets and status. Of the 23, checking the reports a second time took up to 1.5, sorting the clocks for each message 2.0, and looking through the greetings 0.8. Those are gone or rare.
A quiet witness also sleeps through three of four rounds, and a station wakes twice less. These gains were not timed one by one, since the shared machine's noise was larger than each.

Under `flood` the protocol took 97 of 326 ms. Copying posts that the ration then refused took 12, and looking for proofs of misses in signed epochs 7. Both were removed, but a flooded witness on two crowded cores still took 306 ms.

The target of a third of `eeadbe5` is missed. These are ms an epoch, for one healthy reach of each build side by side. Only `eeadbe5` had LTO, and the third pair shared its cores with two more basins.

| | `eeadbe5` | Now |
|---|---|---|
| Station | 17.5, 19.2, 22.8 | 7.8, 7.9, 10.0 |
| Witness | 55.8, 61.1, 70.6 | 42.5, 41.0, 51.0 |

In the last full profile, two thirds of a witness's time lay outside the protocol. The largest part within it was checking each report singly.

## Wrong guesses

- **Only two witnesses need coordinate.** That is true of the promise. But the others learn who spoils only by joining, and most late epochs are a reach's first. So all join, and pacing makes it cheap.
- **Reports need no repair while 24 come.** With three dead, the witnesses wait for all 27, and p50 rose by 47 ms. Only a full reach goes without.
- **Giving each named post once is enough.** A flooder's ration then went on tiny answers, and a test of the witness's uplink failed. The ration did not count headers then. It now charges 66 bytes for each answer.

## Tests that changed

No judge changed, and no test was deleted.

| Test | Change |
|---|---|
| `s7_a_station_that_answers_with_the_signature_gets_no_strike` | Four witnesses still call. Two of them now invite, since they have no nonces |
| `a3_s2_the_slowest_timely_epoch_meets_its_deadline` | It takes the liars' nonces from the reports that have one |
| `a_second_reading_is_found_unless_two_witnesses_lie_and_too_many_stations_are_out` | The stations are delayed both ways. The judge sees a delay only on a message, and no honest witness sends one in a liar's turn |
