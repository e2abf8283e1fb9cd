# Bug 1857: a gauge that was never right was signed as `sound`

**Found by** an independent test among liars.

**How it showed.** Two gauges were 5 m off in every epoch, in turn too high and too low. The first scorecard called them `sound`.

**Cause.** The medians count errors above and below apart, and the count of wild reports needs more of them than one span has.

**Fix.** To be seen to follow another, a gauge may have at most 30 wild reports in its last 60, on both sides together. The rules that flag a gauge are unchanged, so no sound one is flagged by this.

**Test.** `a_gauge_that_is_far_off_on_both_sides_is_never_sound`.
