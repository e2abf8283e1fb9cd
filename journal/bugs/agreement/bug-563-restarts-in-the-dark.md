# Bug 563: witnesses that restarted in the dark marked no epoch missed (partly open)

**Found by** the fix of bug 36, which named it as its cost.

**How it showed.** Three witnesses restarted while fewer than 15 stations were up. Every later epoch stayed `unknown` until the stations were back.

**Cause.** A witness votes only while 15 stations bear its clock out (T2). It carried their last times forward by its monotonic clock, but only in memory.

**Fix.** It saves that time, and carries it on after a restart if the result is within a period of its wall clock. Bug 36 argued that no rule can help, since witnesses that restart a year ahead see the same. That overlooked the monotonic clock, which a restart of the process does not reset.

**Left.** After a reboot the argument holds. The epochs of the restart itself, and records of the log, still wait for 16 stations, since a restart looks like a snapshot (C5).
The same test of the clocks could end that wait. But a file system can be rolled back without a reboot, and a false `missed` is worse than a late one.

**Tests.** `t2_witnesses_that_all_restart_in_the_dark_…`, two tests. `known_issue_witnesses_that_all_reboot_…` is expected to fail.

**Cost.** One saved value, written about once for each boot. No format changes.
