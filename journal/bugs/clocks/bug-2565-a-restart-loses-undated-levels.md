# Bug 2565: a restart of the program lost the levels that only the boot clock can date

**Found by** a review of the known issues. It is what bugs 2180 and 2362 left.

**How it showed.** A cut-off station's clock was before its last report, or was set back and gave two levels one epoch. The station's program then restarted, and those levels were lost. After a reboot, the higher of two crests of one epoch could be the lost one.

**Cause.** Such levels were only in memory, because no reboot leaves anything to date them by. But a program also restarts without one: after a crash, for an update, and at each step back of the clock.

**Fix.** They are saved, an hour to a label, with the id of their boot. They are erased when they become entries, and a live report waits for that. Of two levels for one epoch, the higher is the entry, so each minute that the clock showed keeps its crest through a reboot.

**Cost.** One more label in data format 11, `reported-adrift-`. A station with such a clock writes as often as any other that is cut off.

## No cure for a reboot

Take a cut-off station whose clock has no battery, and so goes on from where the power failed. It loses power twice, and saves a crest between the two cuts.

| Run | First cut | Second cut | The crest was |
|---|---|---|---|
| A | 1 minute | 59 minutes | 1 minute later than its clock showed |
| B | 59 minutes | 1 minute | 59 minutes later |

The station reads the same from every clock and from its gauge, and comes back at the same true time with the same disk. So any date that it signs is false in one run. The same holds if the clock starts in 1970 each time.
A report must have a date, so the station can only keep its clock's, or drop the level. It keeps the date unless that is surely false, because most clocks are right.

Nor can it tell which of two levels for one epoch has the true date. A fast clock that is set right looks like a right clock that is set wrong.

**Tests.** `a_restart_of_the_program_loses_no_level…` and `a_clock_that_is_set_right_in_an_outage…` in `crates/adversary/tests/cut_off/fast_clocks.rs`. The two `known_issue_a_station_that_reboots_on…` show what is left.
