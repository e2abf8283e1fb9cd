# Bug 1602: a rebuild just after a growth was refused for a false reason

**Found by** an independent test of the fix for bug 1012. The last release has it too.

**How it showed.** A reach grew from three stations to seven, and the newcomers were lost before the new sharing. The reach was dark. A list with a `rebuild` row for each lost station, as the runbook asks, was refused whole: `a share that r01-s14 is to inherit was made under a former key of the authority`. There was no former key.
Ordinary swaps with `--despite-old-shares` brought the reach back, but nothing says so.

**Cause.** An added seat is in no sharing yet, so its bequest comes out empty. `fill_in` in `authority/rebuilding.rs` takes that for a missing key.

**Fix.** Open. Draft such a row as a guarded swap.

**Test.** `test_known_issue_newcomers_that_are_lost_just_after_a_growth_are_rebuilt` in `interop/test_dropped_seats.py`.
