# Dams act only on what the reports prove

## The problem

A dam called every signed level good. Beside 14 liars and three dead stations that level can be 500 mm outside the honest range,
and no rule for one signed number ends this: `no_rule_is_exact_in_every_run_if_silent_liars_cannot_block` shows runs with the same bytes that need different answers.
The opposite failure was worse. With 15 stations left in a flood from 1 m to 7 m, the dam held 1.015 m, though 15 signed reports of 7 m had reached it.

## The options

| Option | Result |
|---|---|
| A tolerance of 100 mm | Caps the error, but in a model of the three recorded floods 14 silent liars then block 4,300 epochs of 181,380, against 370 at 500 mm |
| Sign the held level | Two stuck gauges beside 14 dead stations would freeze the signed reading |
| Give the gate the median of whatever reports came | With 15 reports, 14 may be lies, so liars could push it anywhere |
| **Move the last level just into the bracket** | It never moves away from the honest range, and needs no signing. Chosen |

`crates/reading/tests/bracket.rs` checks the last claim for every list of reports over three levels, in reaches of 3 to 8 stations.

## What the first design missed

- **The first 15 reports may be 14 lies and one truth.** A bracket taken at once is then metres wide for some milliseconds of every epoch,
  and a reading that overtakes its reports has a wide bound. So both get a tenth of a period to narrow. That wait ends a tenth of a period before the deadline, when the level before expires.
- **Reports come ahead of their reading,** so a dam that has just started would begin with quality 6 in a healthy reach. Its first level waits for the reading until the deadline is near.
- **A bracket needs no group signature.** One leaver's stolen key and 14 liars could therefore set any level at a dam that has missed one swap.
  The dam used to forgive the last leaver, and believed the witnesses' last word on the roster for ever, so a source could hide swaps by withholding their answers.
  Now each missed roster counts as a liar, and so does each minute without the witnesses' word, after 150 s.
  One a minute is a compromise. Swaps can come every 10 s, but counting so many would blind a dam with 30 reports within three minutes of losing its witnesses' answers.
- **A leaver that is learned of later must not widen an earlier bound,** or every swap beside liars would end a good level early.

## Dams that follow only stations

Stations carried no reports, so such a dam would never have had quality 1 again.

| Option | Why not, or why |
|---|---|
| Let quality 1 stand without a bound there | That is the wrong answer that this change ends |
| Stations serve the reports of the proposal | There is no proposal in the epochs that matter |
| The dam dials the witnesses that the roster lists | It follows stations because it can reach nothing else |
| Every witness sends a station all reports | Five copies, about 10 KB an epoch on a metered link |
| **The station asks the witnesses in turn for those that it lacks, while it has a subscriber** | One copy of about 2 KB, and no state at a witness. Chosen |
