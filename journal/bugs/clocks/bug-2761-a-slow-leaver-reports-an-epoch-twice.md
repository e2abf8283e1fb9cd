# Bug 2761: a leaver on a slow clock signs two reports for one epoch (open)

**Found by** an independent test of the core, in the fix of bug 2563, which brought it.

**How it shows.** A station whose clock is slow has been swapped out. It gives its record by the witnesses' time, with a crest of 7,000 mm, and forgets it. It restarts without its link while its clock shows the crest's epoch, and then reboots with its link.
It signs 5,000 mm, the river's present level, for that same epoch. A witness that had missed the first report serves the second, and the others serve the first. Without the reboot there is only one.
Before that fix, a wrong report could come of such a reboot too. But a leaver sent nothing until its clock had passed its seat's end, so it signed no epoch twice. That breaks A1 and P11.

**Cause.** `send_the_last_record` in `crates/protocol/src/station/leaving.rs` now signs epochs that the station's own clock has yet to show. Once they are erased, nothing on its disk says so: `last_reported` knows only live reports.
The station keeps its identity, and by its clock it has a seat. So it records those epochs again, and a reboot takes the stamps that would have moved them past the end.

**Fix to try.** Save that the seat has ended once the witnesses' time shows it, before the first report leaves. Take no level for the record after that.

**Why the fix of bug 2563 stays.** That bug lost the crest for one slow clock. This one takes a restart without a link in the minutes that the clock repeats, and then a reboot, and the station counts among the 14. No cure was built.

**Test.** `interop/test_leaver_on_a_slow_clock.py`, with a control.
