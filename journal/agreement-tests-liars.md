# Tests of the attacks and the judges that changed with the agreement

## Changes to a judge

| Judge | Change | Stricter or looser |
|---|---|---|
| Simulator (`judge/cell.rs`) and checker (`judge/conditions.py`) | The left column owes an exact level only with two honest witnesses up (three of seven). It was one. With fewer, the right column applies | **Looser,** as the guarantee is. Planted breaches pin both sides: `a_level_must_be_exact_with_two_honest_witnesses_…`, and three rows of `test_promises.py` in place of one |
| Checker (`scenarios/perform.py`) | `three-witnesses-lie` must have a level judged by the tolerance, and no longer an exact one | **Looser,** for the same reason |
| Simulator (`judge/mod.rs`) | A page may list an epoch as undecided if honest prevotes, with the liars', make two proposals | **Looser,** as the sentence on `unknown` is. `c6_readings_resume_…` pins both sides |
| Simulator (`conduct.rs`, new) | `CarefulVotes`: no share without an echo, none sooner than Δ after it left, none beside a rival, and one prevote in round 0 | Stricter. Each has a planted breach in `tests/judge.rs` |
| Simulator (`wiretap.rs`) | A share is matched to any call that the station was sent under its name, since it now leaves after the wait. The levels come from echoes and permits, not decides | The same. Of several calls under one name it takes the one that the share verifies for, or for a page or voucher the newest |
| Simulator (`wiretap.rs`) | Only a call with a permit shows that an epoch has one | Stricter |
| Simulator (`radios.rs`) | Time in a sender's own queue excuses no urgent message. A station that flooded its own radio had begun to count as cut off | Stricter |
| Simulator (`driver.rs`) | The wake that ends a pause waits for messages that are behind the disk, as every other wake does | Not a judge. Without it, `CarefulVotes` saw shares 1 ms early after a pause (seeds 126 and 130) |
| Fuzzer (`machines.rs`) | One echo for each epoch, roster and run of a station, and one view for each epoch and roster, in place of one decide | A station that restarts may echo again |
| Fuzzer (`machines.rs`) | A forged call follows the same call without a permit, since any call makes a station save the proposal of a permit that it holds | The same |
| Checker (`HALLMARKS`) | They name the new tricks. A run no longer goes on until they have appeared | Stricter |

Neither judge takes the new excuses that the guarantees give Unique (a witness that is up until 3Δ after the signature), promise 4 and On time. No run has needed one.

## Tests

Tests in which only a message's name changed are not listed.

| Test | Fate | Why | What holds the promise now |
|---|---|---|---|
| `stray_terms.rs`, all of it | Deleted | No terms | Nothing is left to hold |
| `a11_a_new_term_shown_to_some_…`, `a11_a_lying_witness_that_is_next_in_line_…`, `a11_two_leaders_in_one_epoch_…`, `a11_a_leader_that_learns_the_signature_…`, `a5_a_certificate_shown_to_one_deposes_…` | Deleted | No terms or complaints | Nothing is left to hold |
| `a4_a5_a_second_proposal_at_any_moment_…`, `a6_a7_a_certificate_shown_to_one_…`, `a9_a_second_result_…` | Replaced | No votes, certificates or results | `attacks/rivals.rs` counts shares, with the same three lying witnesses and at the same 25 ms steps |
| `a3_a4_a_proposal_that_omits_honest_reports_…`, `a7_a9_a_result_that_leaves_out_a_noted_author_…` | Replaced | Stations cannot tell that reports were left out | `a3_no_bid_out_of_range_is_accepted`, and `limit_three_lying_witnesses_can_move_a_reading_within_the_tolerance` |
| `a3_to_a9_three_lying_witnesses_…_exactly_in_range` | Split | The same | Two liars: unique and exact. Three: unique, and within the tolerance |
| The three `a4_early_headers_…` | Deleted | No headers | `attacks/rivals.rs`, `a3_no_bid_out_of_range_is_accepted` |
| `a8_an_early_chain_reaches_a_witness_with_a_slower_clock` | Deleted | A turn begins with a quorum's bids, not by the clock | `a4_a_liar_that_backs_one_level_openly_…`, and `tests/clocks` |
| `a8_a_reading_that_comes_at_its_deadline_…` | Replaced | Witnesses need not expect the same level | `a3_witnesses_that_hold_different_last_readings_agree` |
| `k4_a_founding_that_is_learned_late_gives_no_vote_out_of_range` | Deleted | One witness cannot propose, and K4 bars no echo | `k4_a_key_that_comes_late_gives_no_two_levels` |
| `s1_a_rival_does_not_stop_a_permit_that_all_hold` | Reversed | A6 forbids that share | `a6_a_rival_stops_even_a_permit_that_all_hold`, whose control is signed |
| `s1_bare_precommits_stop_no_witness_from_voting`, `c2_a_late_roster_unlocks_nobody`, `c5_a_clock_that_goes_back_…_no_second_verdict` | Changed | The liars lead a witness by a view and a bid, not by decides | The same assertions |
| `c1_c4_…_decides_that_straddle_the_deadline` | Changed | Bids straddle it | The same assertions |
| `c5_a_witness_prevotes_in_round_0_only_if_…`, `c5_witnesses_that_forget_a_permit_…`, `k6_a_leaver_that_is_sent_no_more_readings_…`, `c3_a_silent_witness_excuses_no_epoch_…` | Changed | Reports take the place of decides | The same assertions |
| `r3_r4_old_and_new_witnesses_…`, `c5_nor_do_they_if_the_bridge_…` | Changed | The right side's reports, views and bids wait for the bridge | The same assertions |
| `r2_an_outgoing_and_an_incoming_station_do_not_decide_one_epoch` | Changed | It counts readings, and gives each side the quorum of witnesses in turn | `…_do_not_sign_two_levels`: each side must still win once |
| `s5_a_coordinator_that_returns_on_an_empty_disk_…` | Changed | It empties the witness whose turn comes as it returns | The same assertions |
| `b2_no_answer_goes_ahead_of_an_epochs_messages` | Changed | It asks for a roster, not a term | The same assertions |
| `a1_a_message_for_the_next_epoch_…_is_kept` | Changed | It no longer reads the term | The same bound on latency |
| `a8_late_chains_drag_sixteen_witnesses_…` | Changed | Bids are relayed. It demands every length of 1 to 6, and allows longer ones | `a4_late_bids_drag_…` |
| The lists of attacks in `strategies.rs` and `promises.rs` | Changed | They name the new tricks. A split must show two bids of the lying witness, not two decides | The same assertions on readings |
| `test_the_rig_expects_the_order_of_leading_…` | Deleted | `basin-liar leaders` is gone, since every witness leads one epoch in four | The rig works out the turn from the epoch. No test compares that with the protocol |
