# Bug 175: a sound gauge is flagged after a jump of the river, or after two glitches

**Found by** a tester of the fixes, on real processes: 11 stations and no liar. Both ways are older than the fix of [171](bug-171-lost-reports.md), which opened them to gauges that lose one report in six.

**How it showed.**

- **The jump.** The river jumps by 2 m. A gauge that stands a whole crossing below the others and measures once a minute is `drifting`, 819 mm off.
- **The glitches.** On a slow rise, two glitches of 2 m get through an outage of eight epochs, five epochs apart. The gauge is `drifting`, 122 mm off.

**Cause.** A crossing (60 epochs) and the age of a measurement (up to 11) make a lag of 71, and the search for a steady one ends at 60.
And `bridged` filled the hole between two lone reports from those two alone, though it trusts neither. That stays in the curve for 45 minutes.

**Fix, of the two glitches.** Where two lone reports are over 300 mm beyond the two reports on each side, the hole between them may also lie at the levels of those.

**Measured** with that tester's comparison of the old crate and the new: random waves, noise, losses and liars, on 5 to 30 stations. Trials with one faulty gauge were added to it.
No sound gauge was newly flagged in 7,149 trials. No fault was newly missed in 7,677 with an offset of 500 mm, 3,838 with one of 170 mm, and 3,838 with a drift.
The code before flagged a sound gauge in 182 of those 7,149, and the fix clears one. The rest were not sorted by cause.

**Found later.** Two smaller glitches still flagged a gauge: 290 mm in still water, or 350 mm on a rise of 5 mm an epoch, which widens the range of the sides.
Such a pair now comes under the rule of [bug 189](bug-189-held-glitch.md), which has the figures. Test: `two_small_glitches_in_one_outage_…`.

**Still open.** The jump, and three or more glitches in one outage. So are two pairs of small ones within four minutes, as in bug 189. Each of these cured its case, and each missed faults that the old code caught:

| For | What was tried | How it failed |
|---|---|---|
| The jump | Search for lags 11 epochs longer, and ask as much more before two ranges count | It missed 147 of the 2,948 offsets of 500 mm that were caught before, and caught 110 others. On a slope an offset looks like a lag |
| The jump | Take a jump of over 300 mm to have come at any time in the 11 epochs before, if the gauge stood still in them | It missed 9 of 3,489, and caught 10 others. A gauge that is 2 m off in every other minute was `sound` |
| Three glitches | Widen every hole between two lone reports by the next report on each side | It missed 1 of 2,558. A gauge that loses every other report, and is 2 m off in three of four of the rest, was `sound` |

**Tests.** In `crates/reputation/tests/sound_gauges.rs`: `two_glitches_in_one_outage_…` for the fix, and `a_gauge_that_is_wrong_in_most_…` for its limit.
`a_jump_does_not_count_against_…` and `three_glitches_in_one_outage_…` are expected to fail.

**Cost.** A gauge whose only wrong reports are such pairs is no longer flagged for them, however often they come. No format changes.
