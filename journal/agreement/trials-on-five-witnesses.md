# Trials on five witnesses and on closing in order

We tried to get a second reading, a false `missed`, a fork or a reading out of order, with two of five witnesses lying or put back. We found none. We found one epoch that an ordinary blackout left undecided, and mended that.

## What we ran

The machine was busy, and most reaches had eight stations, of which three lied.

| Trial | Runs | Result |
|---|--:|---|
| The four `two-witnesses-*` scenarios, on a fresh seed | 4 | All passed |
| Real processes under random partitions, with a swap of witnesses ordered meanwhile. Two witnesses lie, two are put back whole again and again, or one of each. Two runs had 30 stations and 14 liars | 9 | The checker found no breach |
| Blackouts of the stations, the witnesses or both, with four or five witnesses. Twenty were beside a dead witness, sixteen beside a lying one, and twelve in a calibrated reach | 36 | Every dark epoch was `missed` within 15.2 s of the restart |
| The simulator with two lying witnesses of five | 175 | No breach |
| The simulator in storms that take any disk | 387 | One false alarm, in which the judge's keeper vouched for only one of the witnesses that asked |
| The simulator in storms with swaps and one lying witness | 65 | No breach |

After 32 of the blackouts the reach signed the first or second epoch after the one in which it restarted, and after four the third. The checker called none of them late.

## What we found

**A late lock left an epoch undecided for good.** The power failed when only one witness had saved the lock on a level. The others came back first, and closed the epoch. Then the last one answered their greetings, and they all saved its lock. The lock barred `missed`, and the closing barred the level. The model has no greetings, so it could not show this.

On an undecided epoch, a witness now saves a lock on a level only if it may have lost its own. It must do so then, or a liar and one lost disk deny a reading.

**One such lock still costs a vote.** Its holder can never swear, so the epoch stays undecided if another witness lies or dies. A liar need not lead for that, since it can show a lock in a late answer. We kept this, with a test that is expected to fail. If a proof of `undecided` released the lock, a liar and one lost lock of four witnesses could get a false `missed`.

**`latest` can answer 503 a little too long.** A restarted station waits until the dark epochs are `missed`. After one blackout of the 36, beside a silent witness, that ended over a second after its two epochs of grace, and the checker reported it. No answer was wrong.
