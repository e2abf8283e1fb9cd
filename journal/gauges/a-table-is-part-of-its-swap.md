# A newcomer's table is part of its swap

**The problem.** A newcomer's table was a step of its own, after its swap, and a station without a table reports nothing in a reach with a datum.
The planner put all swaps before all tables. On real processes, one swap beside 14 silent stations missed one or two epochs, three swaps let 14 liars get four readings signed 450 mm out of range, and 20 swaps missed 14 to 22 epochs in a row.

| Option | Result |
|---|---|
| A swap waits for the last newcomer's table | Not built. The seat is still silent between its two rosters, so the single swap still misses epochs |
| A swap carries a whole calibration | Not built. Levels are held back from the earliest date of a new scale (O11), and a swap can wait for its newcomer for days |
| A swap carries its newcomer's table and position only | Chosen. The same scenes miss no epoch, and every reading is the honest level. A swap takes one roster in place of two |

**What else it needed.**

- The table names its datum. If the step that sets a new datum is skipped or lapses, the swap is skipped too, and seats no gauge on the wrong scale.
- Witnesses skip a swap without a table in a reach with a datum. `basin order swap` may have old rosters, so the signer's refusal is not enough.
- A calibration comes before the swaps of its list. A leaver without a table on the new datum would be silent until its swap, so that list is refused. A reach's first datum follows the swaps instead.
- Sixty-four swaps with the longest tables do not fit in 32 KiB, so a list may take 64 KiB.

The swap is a new variant of `Change`, because stored rosters are hashed and signed as they were encoded.
