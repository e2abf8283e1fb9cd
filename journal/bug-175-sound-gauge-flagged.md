# Bug 175: a sound gauge is flagged after a jump of the river, or after two glitches

**Found by** a tester of the fixes, on real processes: 11 stations and no liar. Both ways are older than the fix of [171](bug-171-lost-reports.md), which opened them to gauges that lose one report in six.

**How it showed.**

- **The jump.** The river jumps by 2 m. A gauge that stands a whole crossing below the others and measures once a minute is `drifting`, 819 mm off.
- **The glitches.** On a slow rise, two glitches of 2 m get through an outage of eight epochs, five epochs apart. The gauge is `drifting`, 122 mm off.

**Cause.** A crossing (60 epochs) and the age of a measurement (up to 11) make a lag of 71, and the search for a steady one ends at 60.
And `bridged` filled the hole between two lone reports from those two alone, though it trusts neither. That stays in the curve for 45 minutes.

**Tests.** `a_jump_does_not_count_against_…` and `two_glitches_in_one_outage_…` in `crates/reputation/tests/sound_gauges.rs`.
