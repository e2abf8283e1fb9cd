# Bug 172: a gauge that flipped between two wrong levels was sound

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** A gauge gave 1 m and 9 m in turn on a river at 3 m, and was `sound` on every page.

**Cause.** Each report was a glitch beside its neighbours, so its curve was unknown. And its range held the others', so there was no gap.

**Fix.** The gap is now from one gauge's nearest report to the other's range. Two sound gauges have seen one stretch of the wave, so each has a report in the other's range ([bug 171](bug-171-lost-reports.md) says when).

**Still open.** One report in each span that is near the others' range hides it again. In a flood a sound gauge may have no more than that.
Counting glitches as unheard would call it `silent`, but that is false, takes no weight away, and flags every gauge of a river that itself jumps.

**Test.** `a_gauge_that_flips_between_wrong_levels_…` in `crates/reputation/src/logbook.rs`.

**Cost.** Two passes over a span's reports for each pair of gauges.
