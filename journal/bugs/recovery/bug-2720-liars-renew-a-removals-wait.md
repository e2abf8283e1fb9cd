# Bug 2720: liars can renew a removal's wait for copying for ever (open)

**Found by** an independent test of the core, as a lead in [a record](../../testing/a-record-of-b8391fd2.md).

**How it shows.** Two lying stations sign reports of past epochs, and a lying witness hands out 1,000 of them an hour from its log of late reports, which it never ends. No honest witness then says that it has finished copying.
Every witness's removal waits, until the operator waives that wait in the step. No reading or report is lost. It was shown in two halves, and not on real processes: the simulator does not run this copying.

**Cause.** `Copying::adopt` in `crates/relay/src/spares.rs` counts every genuine report that it lacked as a gain. `Progress` in `crates/basin/src/upkeep/spares/tally.rs` renews the hour of patience for each 1,000. Two stations can sign 1,440 an hour for new epochs alone.

**Fixes considered.** None was built.

- Count only epochs from before the copying began. Each day of the reach's age then still gives two liars 34 hours.
- Count only epochs that an honest station must have reported. A cut-off station's record, which the leaver alone may hold, would then renew nothing.
- End the wait after a fixed time. That risks an honest leaver's only copies, where the present rule costs only time.

**Test.** `known_issue_two_lying_stations_and_a_witness_cannot_renew_the_wait_for_copying` shows the gains. `a_leaver_is_waited_for_while_it_hands_reports_over_and_a_liar_for_an_hour` shows that such gains hold the removal up for a day.
