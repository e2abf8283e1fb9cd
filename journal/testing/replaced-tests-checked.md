# An independent check of the replaced tests

Abstention, jumped clocks, the present, alerts, the dam's time, scoring and orders replaced many tests. Somebody who wrote none of them compared the tests with `eeadbe5`'s
by the diff and by a list of the names that had gone, and then read the new rules' code.

## What had been lost, and is restored

| Find | Repair |
|---|---|
| With both relays behind, the cache took the first though only the second knew of a flood. The new test gave both the same readings, so it could not fail. Peers do not help relays that have lost each other, or that list none | `Basin-Holds` is back, with its two tests. It costs about 60 lines |
| The two tests against framing a sound gauge looked only at the second page | They check the first too. It frames nobody |
| Two tests of alerts went without a successor: a change of status repeats no past flood, and a lowered stage does not say that the river fell | Both are back, and pass |
| Four limits were still expected failures | They assert what is still promised: a new share, or the reading once its holders are back |

## New finds

- A real warning of format 5 has no expiry, and a `Test` may not end it. If the status changed at the upgrade, it stood for ever. It is now renewed once under its own sender and status.
  To end it by the new settings was rejected, since an exercise's levels would then decide a real warning.
- A station that had left and heard no witness refused a whole range that ended in the future. Only a server that has never caught up does so now.
- A renewal that a fast clock had dated stayed first in the feed, above later warnings. Such a message now leaves the feed when the next is given.
- A recovery's signer counted unchecked records as seen. So one forged record made witnesses countersign on old evidence (O13).
- Only stand-ins lied about the present. A `false-history` witness now does, and so does a `mixed` one. A test on real processes demands the same answers as without it.
- The boot clock was read by two copies of one function. The dam's differs on purpose.

The eight safeguards of the present, `t2-jumped-clocks` and the four of the repairs to alerts and ranges were taken out one at a time. Each made its test fail.

A wrong guess: streams that had run a day ahead ended 10 s after readings resumed, and that looked like a server that asks for the time too seldom.
The record shows that the server had the time long before. The client was still reading that day of `unknown` events, at 30,000 a second. Nothing was changed.

## Changes that were accepted

- **The simulator's judge** is unchanged. Its disks are harsher: a witness's copy of its mark holds only what was synced.
- **The checker** has two new excuses, a 503 for `roster` and `unknown` for an open epoch. The contract states both, and neither holds while a quorum can answer.
- **Two tests that rested on one draw** failed when vouchers shifted the lost packets, and were changed. Both now sample more, and still fail if the fault that they look for is the rule.
- **Scoring** is given up to 42 minutes where it had 18 or 30. The rule is allowed 45.
- **Six tests of a fork that heals by itself** now run a recovery, or went with their rule. Their successors still demand that the key signs.
- **The checker's ordeal and the rig of `scripts/promises`** pass `--despite-old-shares` to every swap. So only the simulator and the command line's tests show a swap refused.

## Progress that was given up

Each has a `limit_` test, and none gives a wrong answer.

- Two witnesses that are emptied while they alone are locked on a level leave that epoch `unknown`, though they keep their marks. The contract excuses that only for lost marks.
- Witnesses that have restarted enact no swap until 16 stations have answered them.

## Left alone

These were found by reading. Each needs more faults than the promises allow, or is a stated limit.

- A relay with a fresh reading and new levels can lower a warning. It is not the staler one, and an operator must be able to end a false alarm.
- A `Cancel` that format 5 still owed, after a change of sender in the same flood, is not sent after the upgrade.
- A witness's answer names a roster by its generation, which a recovery may use again. A server on a dropped branch can give that branch's roster until it hears of the recovery.
- A logger that leaves half a line in a trace for over a period gets that half reported. It looks like a file whose last line has no end.
