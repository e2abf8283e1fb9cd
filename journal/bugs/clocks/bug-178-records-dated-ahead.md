# Bug 178: a record that was dated ahead put off the daily sharing, a plan's failure and every plea

**Found by** the developer of [bug 176](bug-176-lock-of-a-future-round.md)'s fix, by reading. The code before that fix has it too.

**How it showed.** In the simulator, every clock was a year ahead for a moment, and the daily sharing was settled then. The next was due in a year. No answer was wrong.

**Cause.** The age of a record was zero until its date. So a plan of that date could not fail either, and after a plea of that date no other was heard.

**Fix** (K2). A date that lies ahead counts as so long ago. That can only bring on a plan, as any liar can by pleading, or a failure of one that lacks dealings.

**Tests.** `k2_a_sharing_that_is_dated_a_year_ahead_is_renewed`, `k2_a_plan_that_is_dated_ahead_can_fail` and `k2_a_plea_that_is_dated_ahead_holds_up_no_other`. A tester of the fix found nothing, with all clocks two days behind on real processes.

**Cost.** A reach whose clocks are all over a day behind makes a new sharing, and another once they are right (`k2_pages_and_swaps_go_on_after_all_clocks_were_two_days_behind`).
A sharing that is dated less than a day ahead is still renewed that much later. No format changes.
