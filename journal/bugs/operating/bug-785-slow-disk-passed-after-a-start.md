# Bug 785: a witness's slow disk passed for quick just after its start

**Found by** an independent test of the operator's tools.

**How it showed.** With syncs of 2 s, w1 was restarted. `may-restart w2` said yes, and readings then came up to 8.5 s after their tick.

**Cause.** Commits that had not happened yet counted as quick.

**Fix.** Until three have been quick, one slow commit makes the witness unfit, even while it is under way.

**Tests.** `a_disk_is_slow_from_its_first_commit_and_one_stall_among_quick_ones_is_no_fault`.

**Cost.** One stall at a start shows the witness as unfit for an epoch or so.
