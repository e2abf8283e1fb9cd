# Half-aggregated reports

**The problem.** A proposal's 29 reports took 1.95 KB, nearly all of it signatures, and every station is sent one in each epoch.
Without a pairing the floor is 32 bytes for each signature. BLS would take 7.8 ms to check.

**Measured** as in [aggregated-nonce](aggregated-nonce.md), on top of that change. The levels are also packed as differences, which is about 50 bytes of the gain.

| An epoch | Single signatures | Half-aggregated |
|---|--:|--:|
| Station KB, healthy | 8.9 | 7.7 |
| The same, with seven witnesses | 13.2 | 11.9 |
| Station KB, `patient` (16 reports) | 26.0 | 25.5 |
| Witness KB, healthy | 135 | 120 |
| A station's check of the proposal, ms | 1.04, 0.82, 0.82 | 0.91, 0.95, 0.85 |
| On time among `patient` liars, and p99 | 400 of 400, 3,977 ms | 400 of 400, 3,976 ms |

A witness takes 23 µs to make the aggregate.

**Chosen:** the aggregate, in locks and permits too. A second form for stations alone would have left a station's saved permit useless to a witness, or needed two ways to check one.
Format 7's locks cannot be aggregated when they are decoded, since the weights hash the roster's keys. They keep their signatures, and are aggregated by whoever checks them.
A station now keeps only levels for scoring. The authors are a set of seats, so the rule against repeated or unsorted authors became a check of one length.

**Not built.**

- Aggregating the prevotes and the precommits would save 64 bytes each with four witnesses. But votes are collected, saved, merged and served to outside clients one by one, so each of those would need two forms.
- Weights of 128 bits would save an estimated 0.1 ms. They were left at full width, so that the proof's bound loses nothing by them.

**Tests changed.** Tests that edited a proposal's list now build an aggregate of the edited list. In `a5_a_permit_needs_its_own_epochs_proposal_and_reports_for_which_that_is_sound`
a repeated author that leaves too few is `Unsound`, where it was `Malformed`, and four cases were added.
The fuzzers' forger signs an aggregate anew only if it holds every author's key, so it no longer mixes its own reports with honest ones in a proposal. The liars still do.
