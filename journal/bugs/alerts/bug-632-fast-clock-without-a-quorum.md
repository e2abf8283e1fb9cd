# Bug 632: a relay that started on a fast clock, and reached no quorum, dated renewals in the future

**Found by** a review of the documented limits.

**How it showed.** With two witnesses dead, the relay went by its wall clock.

**Cause.** Only a quorum could tell it the time.

**Fix.** Until a quorum does, it reads the `Date` of its witnesses' and peers' answers. If at least two answer, its time is set back to the latest of them. The witnesses' signed answers would not do: without a quorum they come only after the relay's own round has ended.
With one server or none it still goes by its clock. A fast clock then looks like a long stop, after which an earlier date would let the warning expire.

**Tests.** `p3_without_a_quorum_two_servers_set_a_fast_clock_back_but_one_cannot`.

**Cost.** One small request to each source every 5 s, until a quorum has answered.
