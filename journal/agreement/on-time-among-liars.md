# On time among liars

**The problem.** `patient` liars force the wait for late reports, spoil one signing attempt each, and hand their shares in just after the signature.
On `field` links that made 1 to 2 epochs in 100 late, and nobody was ever blamed.

## The race

The **second design**, commit `7f72c71`, kept the stations' agreement and only mended the blame (S7). The witnesses' agreement replaced it.
It was to be kept only with at most a quarter as many late epochs. Each design met its own `patient`, on the same seeds, and so the same stalls.

| Late epochs, with 14 liars on `field` | Second design | Witnesses' agreement |
|---|--:|--:|
| Simulated, of 8,000: `silent` | 2 | 0 |
| `patient` | 84 | 2 |
| `patient`, a dead witness | 86 | 3 |
| `patient`, a lying witness | 95 | 4 |
| `patient`, spoiling one epoch in seven | 13 | 0 |
| Real processes, of 672, three runs each in turn: `patient` | 16, 15, 9 | 1, 1, 0 |

| | Second design | Witnesses' agreement |
|---|--:|--:|
| Real, `patient`: p99 ms | 5,177 to 5,673 | 3,991 to 4,125 |
| Real, `patient`: a station's KB, and CPU ms | 56 to 58, and 34 to 37 | 33 to 35, and 27 to 30 |
| Simulated, `cellular`, healthy: p50 ms, and KB | 560, and 15.8 | 541, and 9.6 |
| The same with 3 dead: p50 ms | 850 | 633 |
| The slowest of 200 epochs whose coordinator dies, ms | 1,873 | 1,005 |

Blame alone gained little, since each radio still had to answer three to six times running. The old `patient` was also the milder: it helped with every step but reports and shares.
[The manual](../../docs/performance.md) has the longer runs. No rule was tuned on their seeds.

The checker counted one wrong answer in four of the six real runs, two of each design, and I had not kept the line that names it. One of two further runs had one too: a station's 503 for `roster`.
A stalled radio would give that, and the checker knows nothing of stalls. I take the other four to be the same, but have not shown it.

## Signing past spoilers

Late epochs are too rare to tune on in the simulator. These figures are from a throwaway model of the signing, like the one in `examples/schedules`.
They are late epochs in 10,000, from 100,000 on the same stalls, with each change by itself.

| Change to plain S7 | Always spoil | Spoil 1 in 31 | One spoils, 13 stay away | Calls to an honest station an epoch, if they always spoil |
|---|--:|--:|--:|--:|
| None | 2.5 | 6.2 | 2.4 | 6.6 |
| Hedging: once stuck, try each suspect with a spare nonce | 2.4 | 4.7 | 2.1 | 6.6 |
| Every strike takes 16 wins | 2.5 | 1.5 | 2.9 | 6.6 |
| Every strike takes 32 | 3.4 | 0.3 | 3.2 | 10.1 |

**Hedging lost,** and was not built. It gained a quarter on one schedule, with free spare nonces. Real ones would have to ride on every report, since a stalled station cannot be asked for one.
It also took a third more calls where liars stay away. The other three coordinators already are a hedge.

**Longer memory won, within limits.** At 32, honest radios earn strikes faster than they erase them, and end level with the liars. Three rules were kept. None adds a byte to a healthy epoch.

| Rule | What it gains, in late epochs of 10,000 |
|---|---|
| A strike takes 16 wins only in a signing that took over 4Δ | Spoiling 1 in 67: from 3.5 to 1.1. With 16 for every strike it was 2.7 |
| Offering no nonce to such a signing is a strike | One spoils and 13 stay away: from 5.6 to 2.3. The first rule had opened that hole |
| A share that has been owed for 2Δ at the signature is a strike | A reach's first 50 epochs: from 16.4 to 11.0 |

Blaming only an attempt's sole debtor gave 9.0 for the last, but two liars who spoil together would escape it.

The search bears this out. Against plain S7 its worst schedule spoiled one epoch in 47, and made 188 of 320,000 late, where always spoiling made 98. Against the rules as they are, the worst made 95, the same as always spoiling.

## Why not 99.99% without the allowance

Against `patient` it is 99.977%. I looked up the stalls of all 23 late epochs. In 22, one honest radio stalled twice running, and no choice of signers gets round a signer that is needed.
Only an earlier proposal helps. In the model, a last call at 1,875 ms gives 2.8 late in 10,000, one at 1,500 gives 0.9, and one at 1,200 gives 0.3.
But the last call is what keeps a reading exactly in range when honest reports stall, so it stays. Ceasing to await stations that are often late would weaken the same promise.
A lying witness delays the proposal by 400 ms, which doubles the rate, and puts p99 at 4.3 s.

## Wrong guesses

- **The first attempt should wait for nobody.** It then called a known spoiler whenever the last honest report was a moment behind. Waiting Δ/3 falls within the stations' own wait.
- **A nonce on every report can only help.** A needed station that restarted was then busy at all four coordinators for a whole period. A stuck coordinator now invites it again.
- **Once liars are known they cost nothing.** Whenever an honest radio stalls, all four coordinators try all 14 liars in turn. That is why `patient` costs a station 34 KB and `silent` 10.
  Putting those attempts off until the deadline needs them should save much of it. I did not try that.

## Measuring so many epochs

Three fifths of the simulator's time is curve arithmetic, much of it the same check at 34 nodes. The long runs used a private build whose libraries remembered checked points and signatures, and
took the nonces and shares that they had made themselves as checked. Readings were still verified in full. It ran about three times as fast, and printed the same as the ordinary build
in the two comparisons made, of 100 and 150 epochs. Simulated time does not depend on it.

## Long runs with the allowance

These runs compare `e08cd6e3`, which has the liars that take turns but none of the new rules, with `5bc5f4fe`, which has the allowance, the unanimous permit and the view that is left out.
Both ran `scripts/fast-sim`'s build on 32 cores of an AMD EPYC, with the options of the rows in `scripts/bench-on-time`. Each ran three times, on consecutive seeds from 10000. No run was repeated or left out.
The intervals are Poisson's at 95%, and take the epochs to be independent.

| Row | Before: each run | In 100,000 | After: each run | In 100,000 |
|---|--:|--:|--:|--:|
| `worst`, late | 1, 0, 3 of 12,000 | 11 (3 to 28) | 0, 2, 4 of 68,000 | 2.9 (1.1 to 6.4) |
| `dead-witness`, late | 1, 0, 2 of 12,000 | 8 (2 to 24) | 4, 4, 8 of 68,000 | 7.8 (4.5 to 12.7) |
| `lying-witness`, late | 2, 2, 4 of 12,000 | 22 (10 to 44) | 4, 4, 9 of 68,000 | 8.3 (4.9 to 13.3) |
| `sleepers-stalls`, out of range | 0, 1, 0 of 18,000 | 1.9 (0.05 to 10) | 0, 1, 0 of 18,000 | 1.9 (0.05 to 10) |
| `flood-minute`, late | 118, 131, 118 of 1,440 | 8,500 | 24, 34, 36 of 1,440 | 2,200 |

The intervals before and after overlap in each of the first three rows, and a dead witness shows no gain. These liars were chosen against the new rules, and force the wait only in every third epoch, so they understate what the old rules allowed.
Among them the p50 fell from about 610 to 510 ms. Beside a lying witness the p99 fell from about 4,120 to 3,720 ms. Both readings out of range were 51 mm out, and every epoch of the floods had a level at the gate.

**The flood's gain did not last.** It came from making stations pay for the overtime, which [weakened the range](range-after-the-allowance.md), and `5857c1b2` took that back. That commit also changed when stations begin to pay for a wait, and the other rows have not been run since.

**The judge found one breach,** after the change, in `worst`: `seed 10058: Saved broken in epoch 360001009: node 20 lacks the reading 1000 ms after the deadline`.
A trace shows the cause. The coordinator's one message with the reading was lost. The station would have fetched it at the next tick, but its radio stalled from then until 990 ms, and it recorded the reading at 1,064 ms.
By the guarantees a station that stalls is out. The judge asks Saved of every station that counts for On time, which includes stalled ones, so here it demands more than is promised. It was left as it is, and that row still exits with status 1. `FIRST_SEED=10058 scripts/bench-on-time 1 '^worst$'` runs that reach.

The 20,000 epochs of real processes that should confirm these figures have not been run.
