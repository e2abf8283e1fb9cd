# Bug 23: one lying witness could bend the scorecard (partly open)

**Found by** the reviews of the last release.

**How it showed,** in three ways.

1. A leader that kept its proposal from some stations had all 30 sound gauges flagged as silent, or hid one that was a metre off.
2. Seven equivocators were cleared while nine honest stations were restarted in turn.
3. A witness kept the report that a fast clock had signed early. With the station's second report for that epoch, it had an honest station convicted for good.

**Causes and fixes.**

1. A witness took every station to hold the reports of the first header that it saw. Now it sends each what that station's own echo does not show.
   That moved the timing of a plea, which had no timer and could go a period late. It has one now.
2. With few honest scores the liars had the median. A page now keeps every conviction of the page before.
3. No station reports over two epochs ahead (T1, [bug 5](../clocks/bug-05-early-signatures.md)). One that is two ahead of what it knows to have begun saves that epoch first, and after a restart reports for neither it nor the one before (A1).
   A clock that goes back by less than a period restarts nothing, so the station remembers.

**Tests.** `scorecard_lies.rs`. The review saw its five `k7_` tests fail on 6cf2866.

**Cost.** A station that has echoed nothing by 5Δ is sent all the reports by each witness. A report waits for one write if the epoch before has no outcome yet. That is a new label on the disk.

**A fourth way,** which the first fix left open. A station whose clock was ahead by less than a period could not know it, and saved nothing. Restarted as the clock was set right, it reported that epoch twice.
Now it saves every epoch before it reports for it. It does so 250 ms before the tick, so that the report waits for no write.
Test: `a1_a_station_that_restarts_as_its_clock_is_set_back_a_little_reports_no_epoch_twice`. `a1_a_station_reports_once` now expects the write ahead of the report.
That costs one small synced write an epoch, and a station that restarts in those 250 ms sits out the next epoch.

**A fifth way,** found by a tester of that fix, in the simulator. A clock that was two epochs ahead was set a little behind. The station refused the saved epoch and the one before,
and counted on sitting out the third as the one that it started in. But by that clock it started an epoch earlier. Now it refuses all three. Any earlier epoch is over (T1), and convicts nobody.
That costs a right clock nothing. Test: `a1_a_station_whose_clock_is_set_back_too_far_reports_no_epoch_twice`.

**A sixth way.** A station whose disk was emptied, or replaced by an older copy, within two periods of its clock being set back reported one epoch twice.
Now each witness keeps the last report that a station has sent it, however early, and gives it back in its answer to the greeting. The station checks its own signature, so a liar cannot silence it by that.
It hears a quorum before it reports, and one honest witness that has the report is enough. Tests: `a1_a_station_that_loses_its_disk_as_…` and `a1_a_station_on_an_old_disk_…`.
That costs some 75 bytes in each answer, and version 6 of the wire. A station whose clock was right sits nothing out.

**A seventh way.** The same, if none of the honest witnesses that answer has that report: it reached only the liar, or they have restarted too.
Now a station's mark ([bug 66](../recovery/bug-66-newcomers-vouch.md)), which outlasts its data directory, names the last epoch that it has saved. It treats that one like the one on its disk.
Test: `a1_a_station_reports_no_epoch_twice_though_the_honest_witnesses_have_forgotten_too`, with a safeguard. The mark's format is the same. A station that loses its disk in the 250 ms before a tick sits that epoch out, as after any restart.

**An eighth way.** The same, if the mark is lost too, or put back with the whole machine. One lying witness now gets no report early ([bug 5](../clocks/bug-05-early-signatures.md)).
That left a clock which is set behind, so that the station starts again before a tick that it has reported for. But the witnesses' answers (T3) tell it when it truly started.
For two periods it reports for no epoch that two of them put before its start, or within Δ after. Test: `a1_one_lying_witness_gets_no_second_report_though_everybody_has_forgotten`, with a safeguard.
It costs a right clock nothing, since one that starts so near a tick sits that epoch out anyway. Two witnesses that lie or are ahead can keep a station out for the two periods after its start.

**A ninth way,** a lead that was then run in the simulator. The same, if the liar answers first: that the station started long ago, and then that its clock is right.
With one honest answer that bore the tick out, and of those two the station took the earlier start. Now it is held (T3) until a quorum have answered, or the two periods are over. The second latest of three answers is no earlier than an honest one.
A liar could not keep a station out by answering first, and cannot now: the three honest answers are enough. Tests: `a1_a_witness_that_answers_first_…`, two, and a safeguard.
The liars of the earlier tests kept silent after the restart, which would now hold the station and hide two safeguards. So they answer too, and falsely.
It costs a wait for the third answer, which is asked for before the greeting that needs as many. With one witness down, another that withholds it keeps a station out for the two periods after its start.

**Left.** The same, after a report that was early all the same, as when two witnesses bear a fast clock out. No reading is wrong for it.
Then nobody honest knows of the report, so only sitting out two epochs after a start would mend it. That was built twice, and not kept.

- After every start, which alone would cover a snapshot: 22 of the 50 tests of foundings, restarts, regressions and the judge failed.
- After an empty disk without a mark. That did stop the second report. But a newcomer looks the same, and no longer reported from its roster's date (`r2_every_station_knows_a_roster_before_its_date_…`).
  And three such stations beside 14 liars cost an epoch that is otherwise signed right (`a1_three_reinstalled_stations_…`). That takes no wrong clock and no lying witness, and is worse than a false flag.

`a1_a_station_that_is_reinstalled_reports_no_epoch_twice` and `a1_a_station_that_is_put_back_with_its_mark_reports_no_epoch_twice` are expected to fail.

**A lapse was proposed,** by which `equivocating` would clear after a clean day. It was not built, since Basin promises that the flag never clears (P85). A liar can act out a snapshot, so any pardon is open to liars too.
Nor can the station help it. After a snapshot it sees just what it sees after a plain restart in which it has reported nothing early, so it must sit out in both runs or in neither.
What is left to try is the early report itself. Two witnesses can bear a fast clock out (T3), and among five that could take three.
