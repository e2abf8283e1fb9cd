# The other checks of an epoch and of a ceremony

**The problem.** After [FROST3](aggregated-nonce.md), two thirds of a station's cryptography was the proposal's reports, and over half of a witness's was checking 30 reports one at a time.
A ceremony's largest cost at a witness was 480 subgroup tests.

**Measured** as in that entry. Each row is the time under its own function, so the rows do not overlap. The later build also had the changes that spare a station copies.

| Change | Where, in ms | Before | After |
|---|---|--:|--:|
| Keep the 30 keys decompressed (about 10 KB) | A station's check of the proposal | 0.91, 0.95, 0.85 | 0.77, 0.80, 0.67 |
| Two batches, and no batch of none or one | A witness's checks of reports, healthy | 1.92, 1.85, 1.96 | 0.83, 0.78, 0.68 |
| | The same, `patient` | 3.25, 3.11, 3.22 | 0.92, 1.06, 1.17 |
| Subgroup tests in variable time | A node's checks of a founding's dealings | 31, 33, 33 | 30, 31, 29 |

By itself the aggregate's check falls from 634 to 508 µs. That is near its floor: 29 square roots, and one multiplication over 59 points.

**A surprise.** Every list of reports that a witness already held was checked as an empty batch, which still cost a scalar multiplication.

**Batches and liars.** A batch is checked at the fifteenth report, at the twenty-ninth, at Δ, or when another witness or a held station is heard, so no step waits for it.
One forgery makes the witness check singly for the rest of that epoch. Liars can therefore add one batch to the old cost, and no more.

**Ceremonies.** The variable-time test gains little, and the gain is within the noise between runs. A thousand foundings take a witness about 30 core-seconds for their dealings, or 4 s on 8 cores. That is computed, and was not run.

**Not built.**

- The subgroup tests, 12 ms of a ceremony, could go if a commitment meant only its part of prime order. That changes what a dealing and an excerpt's receipt mean, and needs a review of its own, for 1.5 s in a thousand foundings.
- Tables of multiples would take 10 KB for each key, and decompressed keys at a witness 10 MB for a thousand reaches, to save about 4 µs a signature.
