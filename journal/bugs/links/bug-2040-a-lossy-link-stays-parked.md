# Bug 2040: a link that is lossy but not full keeps idle witnesses parked

**Found by** an independent test of overload. **It is open.**

**How it showed.** Every path dropped a tenth of its UDP packets at random, and 12 reaches signed every epoch on time. Seven of them then lost their stations for ten epochs.
All five witnesses parked "for lack of room on its link", each at under a tenth of a core, and the five sound reaches stopped. After the blackout, one or two reaches were on time for as long as they were watched. That breaks P108 and P129.

| Stations in a reach | Period | Loss | Trigger | Afterwards |
|--:|--:|--:|---|---|
| 15 | 2 s | 10% | Seven reaches dark for ten epochs | 591 of 672 epochs not on time. Two reaches had no reading in 56 epochs |
| 11 | 2 s | 10% | The same | One to five reaches on time, for over 100 epochs |
| 15 | 2 s | 7% | Two witnesses down for ten epochs | 500 of 672 not on time |
| 30 | 5 s | 10% | Seven reaches dark for 40 epochs | The sound reaches lost 162 of 200 epochs meanwhile |
| 30 | 5 s | 5% | Seven reaches dark for 24 epochs | One witness parked |
| 7 | 2 s | 10% | Seven reaches dark for ten epochs | One witness parked, for about 35 epochs |
| 15 | 2 s | 10% | None | All on time, and nothing parked |
| 15 | 2 s | None | Seven reaches dark for ten epochs | All on time, and nothing parked |

Each row is one run.

**Causes, by the code** of `parking/link.rs`.

1. `late > on_time` and `is_far_too_little` take a dark reach, or one without a quorum of witnesses, for harm that the loss has done. The disk's rule asks whether a reach hears its stations ([bug 1742](../disks/bug-1742-a-harmless-slow-disk-prolonged-a-blackout.md)), and the link's does not.
2. At two places a review has few packets, so `loss > 2 * least_loss + LOSSY` keeps holding by chance.
3. The way out for a link that is lossy at any load needs `lately < peak / 2`. But `peak` falls to the traffic of two places once the link has not been full for a period.
4. While the link counts as full, `may_wake` is false, so the turns stop. The CPU has `has_cut_in_vain` for that.

**What to try.** Count only the reaches that hear a quorum of stations and of witnesses. Compare the loss with that of the last calm, over enough packets. Never lower `peak` while reaches are parked.

**Test.** None yet, since the scene takes three minutes and a packet filter. `l3_a_link_that_loses_as_much_at_any_load_is_let_be` has an exact loss and 1,000 reaches, so it cannot show causes 2 and 3.
