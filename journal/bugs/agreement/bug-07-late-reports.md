# Bug 7: a short stall gave a wrong reading

**Found by** the reviews of the last release.

**How it showed.** Among 14 liars, two honest radios that stalled for 200 ms gave a reading 380 mm out of range. All 16 honest reports came with seconds to spare.

**Cause.** Stations voted on 28 reports at 2Δ, and the second view ended on its first 16. Fourteen lies then faced 14 truths, and the forecast chose, which liars can steer.

**Fix.** Nobody goes ahead on reports that are not conclusive while a station that was heard in the last two epochs is missing. The second view goes again until the last call, 1,875 ms at the defaults (A8).
A station votes on such reports only if a quorum of witnesses have said that they hold and await no others (A5).

Three other rules were weighed.

- *Each station awaits those that it has heard itself.* A lying leader chooses whom a station hears, and taught two to await nobody: 400 mm out of range.
- *Stations never vote on such reports.* That is safe, but two dead stations would send every epoch to the second view.
- *Witnesses await everybody, however long dead.* In the review that missed 6 epochs of 1,500 among silent liars.

**Tests.** `waiting.rs`, and `two_radios_that_stall_for_a_moment…` in `in_range.rs`. The reviews saw them fail on 6cf2866, but for those of the wait's price.
The wait hid the safeguard `a4-not-too-early` from its test. `a4_early_headers_do_not_hide_two_proposals` notices it now, with proposals that nobody waits on.

**Cost.** Two new messages on the wire, `Awaited` and `Item::Wait`. Neither is sent in an epoch with 29 timely reports. And time, by `basin-sim measure --reaches 4 --epochs 40`.
The first two epochs after liars fall silent are waited out, and they are 5% of so short a run. None of these epochs was missed or out of range, before or after.

| 14 liars | Lying witness | `field`, before: p50, p99 ms | After | `cellular`, before | After |
|---|---|--:|--:|--:|--:|
| None | No | 508, 773 | 508, 1,820 | 555, 564 | 555, 565 |
| `silent` | No | 839, 4,122 | 844, 4,385 | 858, 1,013 | 859, 2,762 |
| `silent` | Yes | 969, 4,121 | 986, 4,385 | 958, 1,872 | 960, 2,767 |
| `worst` | No | 865, 4,214 | 874, 4,403 | 860, 2,366 | 860, 4,280 |
| `worst` | Yes | 1,849, 4,536 | 1,812, 4,536 | 2,377, 3,858 | 2,378, 3,880 |
| `stall-signing` | No | 598, 3,862 | 598, 3,974 | 554, 2,061 | 554, 2,061 |
| `stall-signing` | Yes | 1,070, 4,001 | 1,070, 4,001 | 1,105, 2,609 | 1,105, 2,613 |
| `mixed` | No | 628, 2,997 | 628, 4,201 | 558, 2,073 | 560, 2,819 |
| `mixed` | Yes | 640, 2,853 | 628, 4,199 | 561, 2,070 | 560, 2,813 |

With 24 reaches on `field`, 14 `silent` liars missed none of 960 epochs, before or after. Fourteen `worst` and a lying witness missed 3 before and 6 after ([bug 52](bug-52-worst-liars-on-stalling-radios.md)).
"Before" is 6cf2866, and "after" has the day's other fixes too.

The worst epoch has the whole wait, a lying leader, 14 spoiled attempts, every hop Δ/2 and processor time. It is signed at 4,384 ms.
Liars that take turns to be absent can make every epoch wait. No stock strategy does, so that was not measured.

**Shorter periods.** The last call leaves 6Δ, and Δ for each possible liar. A period with no such room has no second attempt, and waits only until the second view begins, at 6½Δ.
One that is too short for a second view, of which `init` warns, misses the two epochs after two stations fall silent.

**Left.** Reports that come after the last call, and a late one from a station that was unheard for two epochs. Both are part of [bug 59](bug-59-as-many-lies-as-truths.md).
