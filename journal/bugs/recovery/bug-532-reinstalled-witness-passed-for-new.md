# Bug 532: a reinstalled witness passed for a newcomer

**Found by** reading the code.

**How it showed.** A witness that had joined later voted at once after a reinstall, though it had lost its locks. That took a first start on a clock from before its roster, or a lost pinned key within six minutes of its seating.

**Cause.** It saved the time of its start before any witness had confirmed its clock. And it had the six minutes of grace that only a late founder needs.

**Fix.** A start is dated only by a confirmed clock. Only a founder has the grace.

**Tests.** `c5_a_witness_that_is_reinstalled_on_a_clock_from_before_its_roster_…`, `c5_a_later_witness_that_is_reinstalled_without_its_pinned_key_…`.
