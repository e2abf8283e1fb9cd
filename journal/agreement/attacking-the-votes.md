# Four changes to voting, attacked together

The [unanimous permit](unanimous-permits.md), the [oaths that free a lock](oaths-free-a-lock.md), parking and [probes](suspects-first.md) had each been checked only by their authors.
This attack looked for a second reading, a false `missed`, a fork, or readings out of order. It found none within the guarantees, and two ways round what the protocol claimed of parking.

## Two readings beside parked witnesses

The claim was that beside three liars a reading is unique while both honest witnesses are timely, parked or not. `tests/attacks/parked.rs` got shares for two levels in two ways.
Both are shown in the simulator only, since no strategy of `basin-liar` has the timing. The scenes forge each honest witness's one prevote, and get its precommit by the rules.

| Attack | Cause | Mend |
|---|---|---|
| Two proposals are shown as both witnesses park, and the calls come when they wake | A station withheld its share only while they were parked. Its wait had run out unheard, so it signed at the wake | An echo counts only if a quorum has served from Δ before it. Otherwise the station echoes again |
| One witness precommits and parks, and the other wakes and precommits a rival | The first had 3Δ in which to show its proposal, and a witness can park at any moment | A witness shows its open proposals as it parks |

The first mend replaces the filter on outgoing shares. Sending echoes to parked witnesses would have done in place of that Δ, but would cost an overloaded witness 30 messages in each epoch that the others serve.
One witness's notices put no echo off. A turn's first echo may now wait until Δ after the wake.

## What held

- **The unanimous permit,** by argument against the code: a rival between a precommit's decision and its sending, restarts, lost disks, a swap and a late roster.
  The proposal is held in the event that decides the precommit, the precommit waits for that write, and a station checks every signature of a permit. The model's scenes are still not combined.
- **Probes.** A station erases a nonce when it signs, whatever a coordinator sends. A liar can void an answered probe by renewing its nonce, but only until probes end, 16Δ before the deadline.
- **The check for a copied machine** lies between each event and its actions in the one loop that sends messages.
- **The oaths** add no false `missed` in the model. But two liars and one seen loss of five deny a reading with or without them, and so do one and one while five shrink to four. The guarantees' table allowed for that, and their prose did not.

## On real processes

`promises/` judged six records of `d77954b8`, which is before the mends. Each had two or three reaches of seven stations with three liars, `max_served_reaches` on the honest witnesses, partitions and restarts.
None had a second reading, a denied reading, or readings out of order. The scenes are not in the repository, because that judge does not know of parking, and counts each parked epoch as late and as lacking a bracket.

| Lying witnesses | Swap of a witness | Epochs | Signed | At the end |
|---|---|--:|--:|---|
| Two, `equivocate`, in two records | Ordered after a partition, and not enacted | 1,828 | 250 | Every reach had stopped on an unclosed epoch, and stayed so after the parking ended |
| Two, `worst` | Tried | 392 | 203 | Signing |
| Two, `equivocate` or `stall-signing` | Done, before the parking | 226 | 111 | Signing |
| One, `equivocate` | None | 174 | 97 | Signing |

Two liars may stop a reach, and these hide their precommits, which is the likely cause in the first row. We did not trace it. The last row is its control.
While partitions left two honest stations beside the three liars, 41 readings of the first row were out of range, by about the tolerance, as the guarantees allow.

## Safeguards and tests

Eighteen safeguards of these changes and mends were each taken out, and each time its test failed.
The tests that the changes replaced are as strict as before, with two exceptions that change what is demanded. A reading whose holders are all away may be `unknown`, and an epoch that was open at a recovery must stay undecided.
Both are still known issues, and now have no test that is expected to fail.
