# A reach changes its size, and closes

## The problem

A pilot of six stations could become a reach of 30 only under a new key, which takes a visit to every dam. A reach could not end either: it raised alarms for ever, or its history was no longer served.
The resharing already worked between any two sizes. The work was in everything that took one roster's size for another's.

## One step, or a step for each seat

| Option | From 6 to 30 | Why it was or was not taken |
|---|---|---|
| A roster for each seat | 24 rosters, sharings and erasures. At the 10 to 15 s of a swap that is 4 to 6 minutes, by estimate | A dam's rule of one liar for each missed roster would have stayed exact. But one silent station holds up every erasure, and dead stations are the usual reason to shrink. Not built |
| **One roster** | One of each. The new sharing is made within about two periods of the enactment | Taken. Seats move, and a dam cannot tell how much a missed roster has changed |

On real processes, 6 became 30 and then 20 beside 2, 14 and 9 `mixed` liars. Every epoch had the honest level, and a dam that was left alone never lacked it (`interop/test_resizing.py`).

## The model

`crates/protocol/tests/resize_model.rs` lets the attacker take any station at any time, for every mix of up to five leavers, stayers and newcomers, and for 6 to 30 and 30 to 20. It counts stations, and has no messages. Each of five rules is needed:

| Without this rule | What the model finds |
|---|---|
| The new size's limit binds from the first dealing | After a shrink, the old size's liars hold enough new shares |
| Disks that miss the erasure count with the old size's liars | After growth, further liars bring old shares along, and four of six are the key |
| Stations refuse the old size once its shares are erased | Lying witnesses have a level signed on four reports |
| A dam's voucher lapses | Four of the first six give a dam a bracket, though 14 of 30 may lie |
| The old size's limit binds until that lapse | The same, for 150 s |

## The roster before

R3 accepts a level of the roster before the epoch's, until the next roster. Three ways to end that were weighed.

- **A notice, as for a calibration.** Witnesses prevote no level from the earliest date that the next record could give. But a resize waits for its newcomers, so the reach would stop for as long as one is absent.
- **A new scale.** It needs the same notice, and would cut hydrographs and a dam's rate of rise for nothing.
- **Stations refuse the old size once its shares are erased and 150 s have passed.** Taken. It costs nothing while the roster is on time, and the limit on liars has not risen before then.

## A dam that has missed the roster

The witnesses' answers give only the roster's number. A further line in that signed text would have broken every client that checks it. To give no bracket beside any missed roster would have made each swap's first level wait for its voucher.
So a dam counts one liar for each missed roster as before, but only for 150 s after the witnesses last confirmed its voucher. A source that withholds their answers could already hide a roster for that long.
This replaces the rule of one more liar for each further minute. The price is that a dam which hears under three witnesses loses its bracket after 150 s even where nobody lies.

## Reports on disk

A file had a place for each of the charter's seats, so a larger roster's reports would have been dropped in silence. Places for 64 would double every relay's disk. A file is now written anew when a larger roster first writes to it, and its length tells its width, so old files need no conversion.

## Closing

The roster is dated at the end of a page, so the audit proves the whole history complete with no new kind of page. The cost is a wait of up to 72 epochs.
A setting at the relays would have been less code, but would have left the shares on 30 abandoned disks, with which anybody could forge that history.

## The simulator

`basin-sim run --resizes` is off by default, because tests and safeguards name seeds whose scenes must not change.
