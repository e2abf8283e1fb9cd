# A step is checked when it is enacted

## The problem

Ten bugs (1000 to 1009) needed no liar. Most had one cause: the desk checked a step against the reach of its plan, and the witnesses enacted it up to 72 hours later. One lost the key, one took back readings, and two signed a level 300 m off.

## What a calibration states

| Option | Why it was or was not taken |
|---|---|
| The roster's number or hash | Any swap would void every calibration that waits, and a reach swaps twice a day |
| The scale | Two corrections of different stations on one datum are both right, and would void each other |
| **The datum, and the stations that it silences** | Taken. Those are the two facts that made a level wrong or stopped a reach |

The premise is among the step's conditions, so rosters and their proofs keep their form, and clients need no change. Steps of earlier releases have none. To skip them would have voided orders that wait during an upgrade, so `send` checks their datum by the rosters in the file.

The premise made one more dependency necessary. A datum that gives no table to a station which the same list vacates would silence a station that it has not named, until the `vacate` is enacted. It would have been marked as skipped at that very enactment. So a datum now follows each earlier `vacate`.

## Waiting for words, and the notice

Witnesses prevote no level while the next record could begin a scale. They work that out from the last record alone, and cannot know which words a leader holds.

| Option | Why it was or was not taken |
|---|---|
| Work the notice out with no words | The step then never looks ready, the notice is off, and a late calibration falsifies readings |
| Assume that all words have come | A calibration that waits for a dead gauge stops every reading |
| The same, with an empty record in each round to move the date on | About four records an epoch to every station's radio, for up to a week, by estimate. Not built |
| **The step can follow only a notice record** | Taken. No record while it waits, and one more when it is ready |

Only a calibration that silences a station waits, since no other can reduce the number of reports. No calibration waits for shares, since it changes no seat.
A rebuild follows any calibration of its list, so that wait would have blocked the rebuild that ends it. The wait is therefore off for a step that a rebuild, a `vacate` or a closing must follow. A resize's wait for shares is never off.
The wait also made a datum that waits for days an ordinary state, which later plans had not expected (bugs 1461 to 1463).

The notice had a hole of its own. A calibration that waited for a `vacate` counted as not ready, though the `vacate` may expire with no record in between. It now counts as ready.

## Which shares count

A word has one bit for a share, and the witness's own copy of the confirmations says of which sharing. A word that named only the newest sharing would split honest holders between two sharings whenever liars have spoilt the newer one.
The bits travel in the field in which a witness vouches for its history, so the words in stored records keep their bytes and signatures.

## The drawn scenes

`tests/orders/drawn.rs` draws two plans at once, with locked steps, cancellations, power cuts and lost stations. A scene takes about three seconds.

| With this taken out | Scenes that fail |
|---|---|
| The premise, and the wait for levels | 3 of 48 |
| The notice of a closing | 2 of 48 |
| The waits of a resize | 3 of 72 that draw shrinks |

The first version drew evenly from all kinds of step, and never lost the key in 48 scenes without the fix. That takes the loss of exactly the leavers of a deep shrink. So each scene now has a theme, and half of the floods take the plan's leavers first.
With the fixes, 240 scenes of the first version passed, and 120 of the present one. The scenes have no liars, and lose no station while a resize is under way. [Scenes of their own](rebuilding-a-dropped-seat.md) do that.
