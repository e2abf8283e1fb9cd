# Bug 67: the honest median was moved onto a lie

**Found by** a tester of the fix of [bug 8](bug-08-minority-of-lies.md), with real processes.

**How it showed,** in two ways.

1. Seven gauges were stuck at 3,000 mm and one at 3,250, beside 13 sound ones. As the river passed 3,500 the reading fell to 3,250, and stayed there: up to 490 mm out of range.
2. Ten flagged gauges chose every reading beside seven sound ones.

**Cause.** The median was honest, and was then clamped into the sound levels. In the first case it failed the tolerance rule, and the nearest report that passed was a lie. In the second, trimming had removed every sound gauge.
The tests and the simulator put all lies at one level. The judge did demand an exact reading.

**Fix.** The tolerance rule refuses the median, and never moves it. Trimming still moves it, towards the plain median, but not if only 7 reports or fewer are unflagged.
If over 14 are flagged the scorecard is wrong, and trimming has its way. In half of the simulator's scenarios, one of several liars now lies by half as much as the rest.

Liars gain no way to block by the first rule, unless the flood is steep (see below). Beside 16 honest reports, trimming leaves only levels from the second lowest of those to the second highest, which all pass if those two are within the tolerance of each other.
The second bites on 16 honest reports only if nine of those gauges are flagged.

*Never to move the median* was weighed. Then 14 silent liars block a reach in which three honest gauges at one end are flagged, and 12 dead stations stop one with 13 sound gauges and five stuck.

**Tests.** In `statistic.rs`, over every split of the lies between two of nine levels: `no_shape_of_lies_moves_a_level…`, `no_shape_of_lies_blocks_sixteen_honest_reports` and `flagged_gauges_do_not_choose_the_level…`.
In `in_range.rs`: `lies_at_two_levels…`.

**One test was changed.** `seven_liars_are_outvoted_even_in_the_smallest_view` had nine flagged gauges beat seven others, which is the second case seen from the other side. That view now gives no level.
The test still demands a level with eight flagged, and that no lie is sound.

**Cost.** Those epochs are missed. So are a few more in a flood that parts the gauges by about the tolerance, with stations silent ([bug 60](bug-60-steep-floods.md)), and those in which nine of 16 honest gauges are flagged and the rest silent.

A tester of this fix found one more cost. Seven honest gauges read 3,000 mm, two 3,300 and seven 3,600, and 3,300 is signed while the liars are silent.
Four lies at 2,000 move the median to an honest 3,000, which fails the rule, and the epoch is missed. A tie between the two middle reports can do the same with no lie.
That stays, under bug 60. The same reports come from 11 honest gauges at 3,000 and below, and lies above them, so to take the next sound level is this bug again.
`a_few_lies_block_no_epoch_of_a_steep_flood_that_is_signed_without_them` is expected to fail.

**Left.** With under 22 reports, flagged gauges can still help other lies. No rule mends that: [bug 59](bug-59-as-many-lies-as-truths.md).
