# Each epoch is judged by the settings of its time

## The problem

A relay derived the past by its present stages only, and then guessed which of the results the former stages would have given too.
Bugs 1883, 1884, 1924, 1980 and 1981 each added a guess: the lowest stage of each time, the levels between which a warning had stood, one former ladder, and a matching of old names to new ones.
An independent test then found eight more: 2082, 2083, 2085, 2086, 2087, 2090, 2093 and 2094.

To measure it, `alerts/tests/random_edits.rs` plays random rivers with random edits, downtimes and a change of datum. Its oracle demands a notice for each rise through a stage of that time, and allows none that the settings of that time do not bear out.

| Design | Rivers with a fault | Untold rises | False notices |
|---|---|---|---|
| The guesses | 89 of 100 | 306 | 271 |
| The succession of settings | 0 of 600 | 0 | 0 |

The oracle states the new rule, so some of the first row's faults are merely another answer to what a downtime is judged by.

## The options

| Option | Outcome |
|---|---|
| Mend each guess | Not tried again. Five such patches had bred eight bugs |
| Judge a downtime by the settings that the relay starts with | Not built. A raised stage would hide a crest of which the other relays have told, against P131. An exercise would become real, against N42. And the relay cannot tell a downtime from watched time without a save for each reading |
| Judge it by both | Not built. It needs the same save, and gives two notices for one flood |
| **Judge it by the settings that were loaded last** | Chosen. Watched, missed and late epochs are all alike, so nothing records which was which. A missed flood gets the ids that the other relays gave it |

The ledger saves each edition of the settings with the time of its loading, for two weeks (`notices/editions.rs`). Each past stretch of one edition and one datum has a walk of its own (`alerts/past.rs`), so no level meets another datum's stages (N43).
That deleted `Thresholds`, `Standing`, `Ladder`, `Ledger::former` and `new_datum_ms`.

## What failed

- **Remembering a told stage by its level and status alone.** On paper that brings bug 1980 back, where a graver stage takes the told level. So the whole stage is remembered, and any difference is news.
- **Opening new settings with the newest reading that the relay holds.** After a downtime that reading may be from before the gap, and a lowered stage then caused a false notice. The random test showed it in dozens of 100 rivers. A lacking epoch now cancels the opening.
- **Dating the opening like a reading.** The two collided when the settings were loaded at a tick.
- **Taking a silent turn for a notice.** A stage that went over to a new datum without a notice passed for told when late evidence showed a lull before it. These two left a rise untold in 9 of 500 rivers.

## What it costs

- The feed no longer carries a missed flood that was over before an edit. The agency hears of it, in the former words.
- Any change to a standing `notify_only` stage posts it again, as the feed repeats a standing warning.
- `notices-r07.json` grows by the reach's settings for each edit of the last two weeks.
- While epochs from before an edit are being copied, their walks are repeated, at the pace that late evidence already had.
