# Three oaths free a lock

## The problem

The power fails when one witness alone has locked a level. The other four close the epoch as undecided before that witness is back, or a lying leader passes over its lock.
The locked witness could never swear to `missed`, so one dead or lying witness beside it left the epoch undecided for good. The brief says that such an epoch is missed.

## The rule

On an epoch that is closed as undecided, a witness that is locked on a level prevotes `missed` once three others have in the same round. Three is the number of answers that restore a lost lock (C5).
A witness that has voted `undecided` also takes no lock on a level from a late answer to its greeting. A liar could otherwise lock two honest witnesses between their votes and the proof.

## What the model showed

`crates/protocol/tests/closing_model.rs` now also restores lost locks, as C5 does. A loss is *seen* if the witness keeps its mark.

| Option | Among five, beside one faulty witness | The fewest faults that deny a reading |
|---|---|---|
| No witness is freed | One lock leaves the epoch undecided | Two liars and a seen loss |
| The proof of `undecided` frees it | Missed | One liar and two seen losses |
| **The proof and three oaths free it** | Missed, but for the case below | Two liars and a seen loss |

We expected the oaths to cost safety beside two liars. They cost none, because those liars could already restore a witness that had lost its lock. The earlier model left restoring out, and so overstated what seen losses bear.

## What is left

- **Four witnesses.** The locked witness hears only two oaths. It hears the same if it has helped to permit the level, one oath is a lie, and the silent witness has lost its lock.
  With two oaths the model gets a false `missed` from one liar and one seen loss, which reaches of four bear today. A flag on the vote, to say that the voter has lost nothing, would not help against a liar, which can claim a loss.
- **Two locks.** The model found this case, which we had not expected. A round on `undecided` fails after its prevotes, a round on the level then fails too, and `undecided` is settled by citing the first.
  Two honest witnesses can then be locked, so two oaths are left beside a dead witness. To count a locked witness's own vote for `undecided` is the second option again.

In both cases the epoch holds up no reading, and is missed if the absent witness swears before the epoch's page.
