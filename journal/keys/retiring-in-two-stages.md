# Retiring old shares in two stages (not built)

## The problem

`retire` erases the old sharing without the confirmations of the stations that it names. If those are honest and have no new share, liars can confirm, wait for the erasure, and fall silent. The key is then lost (`known_issue_the_key_outlives_a_retirement_without_an_honest_station`).

The proposal was that stations wipe their old shares as now, while the witnesses keep the old parts and give them only to an heir. A wrong name would then cost a rebuild, and not the key.

## The model

`crates/protocol/tests/retirement_model.rs` has five stations, with two liars before the retirement and any two after it. It counts shares, and has no messages.

| The witnesses erase the old parts | The key can be lost | The liars of two sharings add up |
|---|---|---|
| At once, as today | Yes | No |
| Once the new sharing has signed | **Yes.** Liars sign until the parts are gone. Nobody can see that it has signed *without* them | Yes, until then |
| Once all have confirmed | No | **Yes,** for as long as one station withholds its confirmation |
| On a second order (not modelled) | Yes, if the operator repeats the mistake. Nothing new is known by then, unless the named stations are back | Yes, until then |

Liars add up only for an attacker who also reads three witnesses' disks, since a station's identity opens its old parts. Today that attacker gains nothing after a `retire`.
By the same reasoning, a former key of the authority would go on opening every kept part. The model leaves that out.

## Verdict

The only trigger that saves the key is the one that `retire` exists to do without. One liar that never confirms would keep the old parts for ever, which weakens the promise that shares of two sharings are useless together. So the design was dropped.

## No count of confirmations cures it

The next idea was to erase only once so many have confirmed that 16 honest holders must remain. Fourteen of the confirmations may be lies, so that takes all 30, which is the rule without `retire`. These two runs look alike to every witness and to the operator:

| | Station 30 | Stations 1 to 14 | After the erasure |
|---|---|---|---|
| One | Lies, and never confirms | Are honest, and confirm | 29 honest shares are left. Without the erasure, no second swap could ever be made |
| Two | Is honest and switched off. A lying dealer has dealt it a bad piece | Lie. They confirm and sign, and fall silent afterwards | 15 honest shares are left |

Until the erasure every message is the same, but for what is sealed: station 30's piece, and the liars' parts. So a rule that erases in the first run erases in the second. The model checks this for every set of confirmations.

In the second run the witnesses do hold parts of the liars' new shares, and a rebuild of their seats would use them. But a liar can leave false parts, which nobody without its identity or the authority's key can check.

## Where to go on

The cause is that nobody but its recipient can tell whether a piece is good, so an absent honest station may have been cheated. Publicly verifiable dealings would end that, if the absent station still has its decryption key.
For one that has lost its disk too, the key's parts would have to lie with the witnesses, as a founder's do (`keys/deposit.rs`). Neither was modelled.
