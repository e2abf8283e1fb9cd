# No wait on a unanimous permit

## The problem

A station waited Δ between its echo and its share in every epoch. The wait keeps a reading unique beside three or four lying witnesses: it gives the one honest witness time to show a rival. It was a third of a healthy epoch's 459 ms on `field` links, and it gave each radio 150 ms more in which to stall.

## The decision

The wait asks every witness that the station dials whether it knows a rival. A precommit can answer that beforehand. So a witness now precommits in round 0 only if it knows no rival, and a station that is shown every such answer signs at once. It still checks the reports, echoes, and saves the permit. Rules A6 and C2 have the conditions.

| Five witnesses, `field` links, no liars | p50 | p90 | p99 | A station's bytes |
|---|--:|--:|--:|--:|
| Before | 459 ms | 550 ms | 1,356 ms | 7,142 |
| With unanimous permits | 327 ms | 413 ms | 1,192 ms | 7,229 |
| Before, one witness dead | 459 ms | 533 ms | 1,307 ms | 6,346 |
| With unanimous permits, one witness dead | 457 ms | 533 ms | 1,307 ms | 6,328 |

The first two rows are from `basin-sim measure --links field --reaches 3 --epochs 150`, and the others from `--reaches 2 --epochs 200 --first-seed 10 --dead-witnesses 1`. The later build also has the allowance and [suspects first](suspects-first.md), neither of which has much to do without liars. On the second set of seeds the healthy p50 was 327 ms again. These are simulated times, and the added bytes are the fifth precommit in each call.

The first coordinator keeps its calls back for the last precommit, until Δ/2 after the proposal, and only if it holds every witness's view. Sending that precommit after the calls would cost each signer another packet.

## The model

`crates/protocol/tests/unanimous_model.rs` tries every schedule of one honest witness and two stations, in eight scenes of 18,000 to 170,000 states. It found no second reading. It finds one when any of ten conditions is left out. The number of witnesses makes no difference, because all but one lie. The model has one fault in each scene, and does not combine them.

The first draft of the rule was "every witness of the roster, in the open epoch, and no precommit beside a rival". It had three gaps:

| Gap | Condition that closes it |
|---|---|
| A witness that had shed the epoch, or was just past its deadline, precommitted without saving the proposal. It then warned nobody | It saves the proposal and shows it to all stations before any precommit of round 0 |
| Liars who hold every seat of an old roster can hide the rosters that seat the honest witness. The station dials that witness as a newcomer, so the wait was safe there | The permit must have every witness that the station dials |
| Under a roster that was revealed during the epoch, the honest witness's warning can reach a station before the roster does, and is then ignored | The station must have known the roster Δ before the tick |

The simulator's judge found a fourth. A station could drop a former witness between its echo and its share, so the witnesses that were sent the echo now count too.

## What it costs

- One witness that is dead, parked, slow or lying brings the wait back. So does a witness that a live list names and that has not joined yet.
- The wait also gave a chance of a warning where nothing was promised, such as from a witness that was paused while a rival was signed, and that precommits before it reads its mail. That chance is gone.
- A station's sync of the permit used to run during the wait, and is now on the way to the share. A slow card takes its sync time off the gain.
