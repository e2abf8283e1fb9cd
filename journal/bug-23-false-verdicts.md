# Bug 23: one lying witness could bend the scorecard (partly open)

**How it showed,** in three ways.

1. A leader that kept its proposal from some stations had all 30 sound gauges flagged as silent, or hid one that was a metre off.
2. Seven equivocators were cleared while nine honest stations were restarted in turn.
3. A witness kept the report that a fast clock had signed early. With the station's second report for that epoch, it had an honest station convicted for good.

**Causes and fixes.**

1. A witness took every station to hold the reports of the first header that it saw. Now it sends each what that station's own echo does not show.
   That moved the timing of a plea, which had no timer and could go a period late. It has one now.
2. With few honest scores the liars had the median. A page now keeps every conviction of the page before.
3. No station reports over two epochs ahead (T1, [bug 5](bug-05-early-signatures.md)). One that is two ahead of what it knows to have begun saves that epoch first, and after a restart reports for neither it nor the one before (A1).
   A clock that goes back by less than a period restarts nothing, so the station remembers.

**Tests.** `scorecard_lies.rs`. The review saw its five `k7_` tests fail on 6cf2866.

**Cost.** A station that has echoed nothing by 5Δ is sent all the reports by each witness. A report waits for one write if the epoch before has no outcome yet. That is a new label on the disk.

**Left.** A station whose clock was ahead by less than a period, and whose process is restarted as the clock is set right, can report one epoch twice. So can one whose disk is lost within two periods of that.
A lying witness can then have it called `equivocating`, and it must be swapped. No reading is wrong for it.
A write before every report would mend the first. Sitting out two epochs after every start would mend both, at the price of those epochs at each restart. Neither was tried.
`a1_a_station_that_restarts_as_its_clock_is_set_back_a_little_reports_no_epoch_twice` is expected to fail.
