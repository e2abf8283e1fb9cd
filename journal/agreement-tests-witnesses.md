# Tests that the witnesses' agreement deleted or changed: witnesses

| Test | Deleted or changed | Why | What holds the promise now |
|---|---|---|---|
| All 33 unit tests of `agreement/tests.rs` and `tests/delays.rs` | deleted | They drove `Voter` and `Carrier`: headers, objections, votes, certificates, the second view, decides and terms | `agreement/tests/{closing,bidding,together}.rs`. The check of a level and its reports is in `a5_a_permit_needs_its_own_epochs_proposal_…`, the wait in `a2_…`, and Dolev-Strong in `a4_…` |
| `a8_neither_report_of_a_convicted_author_counts`, among those | no successor | One report of each author now counts (A3), as it did in the first view | `a3_of_two_reports_the_one_in_the_first_seats_view_counts_…` |
| `c1_a_level_takes_a_quorum_of_decides_before_the_deadline` | changed | No decides | `a5_a_prevote_takes_a_quorum_of_stations_own_reports_before_the_deadline`, with the same assertions |
| `s4_a_witness_keeps_at_a_permit_…`, `s1_a_witness_that_began_with_bare_precommits_…` | changed | Witness 0 no longer leads every epoch, so they allow it 4Δ to join | The same assertions |
| `b2_every_kind_of_message_fits_…` | changed | New messages | The same bound |
| `lost_disks`: `c5_s4_decides_and_precommits_outlast_a_blackout`, `c5_k8_precommits_that_too_few_…`, `c5_k8_precommits_that_cannot_be_signed_…` | moved to `older_formats.rs` | Today's stations save whole permits, so the tests write the old values onto the disks | The same assertions. For today's permits, `c5_s4_a_permit_outlasts_a_blackout_…` demands a reading where the old test allowed an undecided epoch |
| `lost_disks/hidden.rs`, and the hoarded reading in `open_epochs` | changed | The liar strikes in its own turn, hides the answers to echoes too, and takes part in the bids | The same assertions. Decides from a lock: `s4_the_decides_in_one_lock_…` |
| `waiting`: `a5_a_lying_leader_…` (two) | changed | The liar sent stations false leftovers and a certificate. It now sends the witnesses an early view and bid | `a2_a_lying_witness_…`, with the same assertions |
| `waiting`: `a8_an_attempt_begins_at_the_very_last_call` | changed | No rounds follow the last call if the bids agree | `a2_the_witnesses_close_at_the_very_last_call` demands the reading 2Δ sooner |
| `waiting`: `a8_two_witnesses_that_are_far_from_everybody_…` | no longer expected to fail | Slow witnesses bid again before they prevote | Itself |
| `lost_locks`: `c5_an_older_lock_does_not_make_up_for_a_lost_one` | changed | It waited for the lock with the lowest label to go. With the new digests that was another epoch's | It waits for a later lock on its own epoch, and asserts the same |
| `recovering/revealed.rs` | changed | Answers to echoes are hidden too. Permits are no longer sent as news, so the one to reveal is read from the disk | The same assertions |
| `waiting`: `a8_the_worst_epoch_meets_its_deadline_…` | changed | It dropped every liar's report. Nonces now ride on those, so no liar was called. Half of them report, and the witness lies in two ways | The same deadline, and at least 14 spoiled attempts |
| `waiting`: `a11_the_worst_liars_lose_the_lead_…` | changed | `worst` now forces the wait in every epoch. So the liars count as found out once four epochs in a row end within 7Δ of the last call, not of the tick | `s7_the_worst_liars_are_found_out_…` asserts the same of the stalls |
| `waiting`: the three tests of bug 52 | no longer expected to fail | A radio answers only twice. One searched 30 starting epochs for a failure: all 30 passed once, and it keeps four | What is left of the bug has `s2_the_worst_liars_cost_no_epoch_while_they_are_being_found_out` |
| `a_module_imports_only_those_before_it` | changed | It skips directories named `tests`, as it did files | The same assertion |
