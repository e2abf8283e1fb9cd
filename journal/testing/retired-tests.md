# Tests that went with the first design

No attack is lost with the code that it attacked. Each test that was deleted stands here beside its new form, or the reason that it has no target.

## Safeguards and fuzz targets

Each entry of the first design's `crates/adversary/safeguards.toml`, and where its attack is now. A new form is a name in that file.

| Old entry | New form, or why it has no target |
|---|---|
| `clamp` | `clamp`, `trim`, `soundness` |
| `tolerance-rule` | `tolerance-rule`, `reported-levels-only` |
| `last-slow-round` | `a8-last-round`, `a8-late-chains` |
| `witnesses` | `c2-second-guard`, `s1-permit`, `c1-one-prevote` |
| `sitting-out` | `c5-sitting-out`, `c5-monotonic-wait`, `c5-greeting`, `station-sits-out` |
| `saved-permit` | `s4-saved-permit`, `c2-saved-lock`: witnesses save, and stations no longer do |
| `finishing-hoarded` | `s4-keeping-at-it`, `s4-saved-permit` |
| `single-use-nonces` | `s3-single-use`, `s3-one-sharing` |
| `wait-to-vote` | `a5-wait`, `a5-two-headers`, `a4-two-headers` |
| `view-check` | `a3-wait`, `a4-objection`, `a5-objection`, `a7-noted-authors` |
| `certificate-by-5` | `a6-by-five-deltas` |
| `certificate-first` | `a8-certificate-first`, `a7-lock` |
| `equivocators-out` | `a8-convicted-authors` |
| `newest-term` | `a11-between-terms` |
| `parting-word` | `a6-hand-in`, `a7-hand-in`, `a10-permit` |
| `threshold` | `k3-threshold` |
| `erasure` | `k6-erasure`, `k1-old-keys` |
| `honest-voucher` | Nobody vouches for a dealing. A bad one is kept out by `k3-conviction` and `k4-time-to-complain` |
| `tellers-lock`, `no-late-stamp`, `last-poll-round` | There are no elections. Two rosters need the authority (`r1-authority`), and two sharings for a slot are stopped by `c4-lock`, `c2-no-late-lock` and `c4-second-proposal` |
| `fence-once-locked`, `fence-once-stamped`, `fence-before-bound`, `stations-fence` | There are no fences. Two sets of witnesses in one epoch: `r3-one-roster`, `r3-named-votes`, `c1-one-prevote`, `r2-station-waits` |
| `fence-once-skipped` | `r3-recent-roster`, `r4-former-witnesses` |
| `true-clearance`, `new-tellers-wait` | There are no handovers. A witness whose clock is ahead: `c2-present-round`, `r2-witness-waits` |
| `fenced-closing`, `closer-ahead`, `closers-named` | There are no closings: `missed` is settled like a level. `r3-named-votes`, `r3-recent-roster`, `c5-no-vote-on-an-outcome` |
| `trial`, `last-trial-round` | There are no trials. A hidden permit has left a quorum locked: `c2-two-phases`, `c2-saved-lock`, `c4-lock`, `c2-two-deltas` |
| `appeal-locks`, `appeal-precedent`, `appeal-waiver`, `appeal-late-lock`, `appeal-relay` | There are no appeals. In turn: `c2-two-phases`, `c4-lock`, `c1-no-missed-among-stations`, `c2-no-late-lock`, `c4-second-proposal` |
| `deputy-waits`, `late-echo` | There is no deputy. The second view has `a9-wait`, `a9-two-results` and `a7-lock` |

All 16 fuzz targets remain, behind one program in place of the 16 files of `fuzz/fuzz_targets`. These parts of them have gone:

| Old part | New form, or why it has no target |
|---|---|
| `values`: generations, permits, resolutions, ceremony values, notes, masks, scorecards, orders | The types are gone. What replaces them is decoded by `wire`, by `values` (proofs and amendments), and by live machines (orders) |
| `values`: the vault, and other saved values | A live machine's restart with one saved value changed |
| `json`: attestations and scorecards | Pages and proofs |
| `packets`: repair packets decoded alone | `packets` and `streams` send them to a live transport |
| `streams`: QUIC datagrams and two-way streams | The transport allows neither |
| `station`, `witness`: never stamping, nominating or seconding twice | Never reporting, deciding or prevoting twice |
| `station`, `witness`: steps of the clock backwards | The machine's time now stands still over a small step, and a large one is a restart |

Four inputs in `fuzz/regressions` were scripts for messages that no longer exist, so their bytes now mean nothing:

| Old input | New form, or why it has no target |
|---|---|
| `reach-late-successor-without-a-share` | A roster no longer waits for shares (S5): `s5-older-sharings` |
| `reach-second-chain-overtakes-first` | Ceremonies have no chains. The one broadcast left takes its items in any order: `a8-late-chains`, `a8-early-chains` |
| `reach-missed-at-one-and-permitted-at-two`, `reach-waived-and-permitted` | There are no waivers: `c1-no-missed-among-stations`, `c4-lock`, and `a_slot_is_settled_on_one_value_whatever_a_twin_and_the_network_do` |

## Unit tests of the protocol, the readings and the relay

A new form is in `crates/protocol` unless another crate is named. **None** marks a test whose subject still exists, or has been dropped, and that has no new form.

| Old test | New form, or why it has no target |
|---|---|
| `broadcast`: `each_signature_buys_one_round` | `a8_an_item_needs_a_signature_for_each_round_that_has_begun` |
| `two_values_silence_an_origin_and_a_third_is_not_passed_on` | `a8_neither_report_of_a_convicted_author_counts`, `a8_two_values_of_an_author_are_passed_on_once_and_a_third_never` |
| `padded_and_forged_chains_are_refused` | `a8_an_empty_padded_or_forged_chain_is_refused` |
| `ceremony`: `a_second_value_that_overtakes_the_first_still_convicts_its_origin` | A chain now carries its item, so neither can overtake the other |
| `stoppages_queue_up_and_have_an_end` | There is no stoppage time |
| `thirty_stations_make_a_key_quickly_with_fourteen_absent`, `no_key_is_made_by_less_than_a_quorum` | `adversary`: `k2_fourteen_absent_founders_get_their_shares_when_they_come`, `k2_less_than_a_quorum_of_founders_waits` |
| `a_bad_piece_spoils_a_quick_attempt_for_its_victim`, `fourteen_bad_dealers_are_convicted_and_the_key_is_made` | `k3_k4_a_result_leaves_time_to_complain_and_names_no_convicted_dealer`; `adversary`: `k3_fourteen_bad_dealers_stop_neither_the_key_nor_a_swap` |
| `two_dealings_shown_to_two_stations_at_any_two_moments_split_nobody`, `a_dealing_counts_if_one_honest_station_had_it_promptly_and_nobody_has_a_rival` | A settled result names its dealings, so stations cannot differ. `k4_a_result_is_the_sum_of_its_dealings_and_no_plan_fails_that_has_enough`; `adversary`: `k4_dealings_shown_late_to_one_witness_do_not_hold_a_swap_up` |
| `a_deciding_appraisal_shown_to_one_station_in_the_liars_last_round_splits_nobody`, `a_lying_guest_is_not_the_voucher_that_the_liars_lack` | There are no appraisals, and only a proof convicts: `k3_a_dealing_is_its_dealers_own_and_no_complaint_convicts_a_good_one` |
| `a_complaint_has_two_rounds_and_a_later_one_still_disputes_the_result` | `k3_a_station_that_was_away_complains_however_late_and_then_pleads` |
| `a_member_that_is_passed_a_dealing_during_the_appraisals_still_gets_its_share` | `adversary`: `k4_a_station_that_falls_behind_during_a_plan_still_gets_its_share` |
| `a_dealing_with_a_part_of_small_order_is_left_out` | `threshold`: `every_commitment_must_be_of_prime_order`, with the safeguard `k3-prime-order` |
| `an_honest_run_passes_nothing_on`, `a_member_is_passed_what_liars_kept_from_it_but_not_what_it_is_behind_with` | Stations pass nothing on. `b3_one_offerer_is_asked_and_one_that_withholds_costs_two_deltas` |
| `a_swap_keeps_the_key_and_gives_the_seat_to_the_incoming_station` | `k3_every_sharing_is_of_the_one_key_and_takes_a_quorum_to_sign` |
| `an_older_source_has_its_turn_only_if_somebody_holds_it_and_lacks_the_newer` | `k2_a_plan_needs_a_cause_its_source_and_every_posted_key`; `adversary`: `k2_a_rescue_goes_from_the_newest_sharing_straight_to_the_oldest` |
| `a_barred_station_gets_a_share_but_does_not_deal` | `k3_k4_a_barred_dealer_is_in_no_result_but_still_gets_its_share` |
| `the_largest_reach_fits_the_bounds_on_values` | `k3_k4_the_largest_reach_makes_a_key_and_reshares_it_in_messages_that_fit`. Its largest post has 16 KB, of 256 KiB allowed |
| `a_steady_attempt_has_time_to_pass_on_every_liars_dealing_and_to_hear_the_complaints`, `a_steady_attempt_has_time_to_pass_back_every_liars_rival_dealing`, `a_station_whose_downlink_is_shared_with_the_liars_still_complains_in_time`, `a_dealer_cannot_hide_from_its_victim_that_a_certain_attempt_was_choked`, `appraisals_revealed_in_the_last_round_of_a_certain_attempt_split_nobody_unnoticed`, `one_slow_dealing_does_not_cost_a_station_the_copies_of_those_that_liars_kept_from_it` | A ceremony has no rounds to run out of, and a complaint counts however late. `adversary`: `k4_starved_machines_leave_no_station_without_a_share`, `r1_swaps_among_fourteen_liars_that_attack_the_keys` |
| `calendar`: `a_short_period_squeezes_the_relay_last` | There are no elections |
| `epoch_set`: `runs_join_and_repeats_are_told` | The type is gone |
| `allowance`: `short_answers_are_rationed_for_each_peer_and_kind`, `greedy_peers_are_bounded_and_leave_room_for_another` | `b2_a_peer_that_has_had_its_ration_waits_and_costs_no_other`. A ration is now a peer's own, so nothing bounds the sum but the number of peers |
| `coordinator`: `a_hearing_that_is_judged_again_neither_credits_nor_strikes_again` | There are no hearings. Strikes: `s2_each_liar_spoils_one_attempt_and_is_not_picked_the_next_time` |
| `opening`: `spoiling_an_opening_takes_three_liars_besides_the_leader` | There is no opening of several attempts at once |
| `hearings`: `spare_coordinators_outnumber_the_liars_in_a_reach_of_any_size`, `a_spare_coordinator_tries_every_ancestor_in_as_many_epochs` | Every witness coordinates. `s5_any_unerased_sharing_signs_and_the_one_that_did_is_tried_at_once_the_next_time` |
| `margin`: `warns_of_a_lasting_delay_and_not_of_one_slow_epoch` | `a_witness_warns_of_a_link_that_is_close_to_delta_for_long_and_only_while_it_is`. The warning names each station; the metric `basin_report_delay_ms` went |
| `reading`: `at_every_size_the_blocking_witnesses_are_the_fewest_that_deny_a_majority` | `reading`: `at_every_size_two_quorums_of_witnesses_share_one_more_than_may_be_faulty` |
| `a_roster_has_its_frozen_text_and_verifies`, `another_roster_with_the_same_text_is_refused` | `reading`: `a_roster_has_its_frozen_text`, which also shows that a member who smuggles a line is ill formed. `protocol`: `r1_no_change_gives_a_bad_roster` refuses such a member |
| `a_scorecard_has_its_frozen_text` | `reading`: `a_page_has_its_frozen_text` |
| `threshold`: `a_commitment_with_torsion_convicts_only_its_owner` | The same name, now a unit test. The old one passed without the torsion, because the share was bad too |
| `spread`: `a_scarce_reading_is_owed_for_an_hour_however_the_relay_came_by_it`, `a_false_claim_is_not_owed_and_is_forgotten_once_its_epoch_is_missed` | Relays hand nothing in. A hoarded reading is signed again: `s4_a_witness_keeps_at_a_permit_long_after_its_deadline` |

## The transport and the node

A new form is in `crates/transport` unless another crate is named. A message in a connection that has died is no longer sent again on the next, so the tests of healing send theirs once the link is back.

| Old test | New form, or why it has no target |
|---|---|
| `nodes_that_start_together_connect_once_and_lose_nothing` | `nodes_that_start_together_lose_nothing_and_stay_connected`. Two witnesses may keep two crossed connections |
| `a_restarted_peer_gets_what_was_sent_to_its_old_connection` | `after_a_restart_an_idle_link_is_back_in_about_a_second`. It allows 400 ms and not 600, but 1,200 to a station whose witness restarted, since nobody may dial it |
| `a_partition_of_any_length_heals_at_once`, `a_partition_during_the_handshake_heals_at_once` | The same names, outages and limits, now behind NAT too. The message is sent 100 ms before the limit, and not at the healing |
| `a_silent_peer_is_given_up_sooner_when_much_waits_for_it`, `a_dormant_connection_is_taken_up_again_without_a_handshake` | Every connection ends after 4 s of silence. `a_stall_of_two_seconds_loses_no_message_and_no_connection` |
| `a_dead_peer_costs_a_few_hundred_bytes_an_epoch_and_its_old_messages_are_dropped` | `a_dead_witness_costs_a_few_hundred_bytes_an_epoch_and_its_old_messages_are_dropped`, on a slow link. It allows 2,500 bytes and then 550, for 1,500 and 400, since one side now knocks for both. **The old limit is not met:** on the old test's LAN the first epoch costs 1,523 bytes, of which 567 are the checks every 400 ms |
| `an_impostor_at_a_members_address_is_refused_as_dialer_and_as_acceptor` | `an_impostor_at_a_members_address_speaks_only_for_its_own_key`, `a_station_says_which_witness_it_cannot_reach_and_why` |
| `a_departed_peer_is_refused_until_it_is_a_peer_again` | A witness hears callers (B1). `a_station_that_has_left_becomes_a_caller_and_a_witness_that_has_is_no_longer_dialled`, `a_caller_is_heard_and_answered_and_then_admitted_in_place` |
| `a_peer_is_heard_only_in_its_own_reach` | Each reach has its own transport. `a_station_says_which_witness_it_cannot_reach_and_why` has a witness of another reach |
| `a_peer_whose_packets_come_from_another_address_is_still_reached` | `a_witness_whose_packets_come_from_another_address_is_still_reached`, `a_station_whose_address_changes_keeps_its_connection_and_its_messages` |
| `a_flood_is_held_to_its_budget_and_delays_no_other_peer` | `a_flood_from_14_stations_is_held_to_their_budgets_and_delays_nobody_else`, `the_cheapest_peer_is_served_first` |
| `costly_bulk_is_slowed_but_not_lost_and_lets_urgent_pass` | The same name. A station's budget is 60 ms a period and not 500, so the messages are cheaper and have 60 s, not 12 |
| `repairs_keep_messages_within_delta_on_cellular_links` | `a_healthy_epoch_on_cellular_links_is_on_time_and_within_16_kb`, `an_urgent_burst_survives_the_loss_of_any_one_packet_without_a_round_trip`. With one repair and not two, 30 of 21,000 may take over Δ/2, where 2 of 3,200 might take over Δ |
| `a_clean_lan_gets_one_packet_and_one_acknowledgement` | `on_a_clean_lan_one_events_messages_take_one_packet_and_one_acknowledgement` |
| `bulk_that_fills_the_uplink_does_not_delay_urgent_messages`, `history_from_three_peers_does_not_choke_the_downlink`, `a_peer_that_waits_for_bulk_credit_still_sends_urgent_messages_at_once` | `bulk_on_all_links_of_a_station_does_not_delay_urgent_messages`, `bulk_gives_way_on_a_link_that_is_slower_than_it_was_said_to_be`. They bound the 99th percentile and the median, and every urgent message must arrive. `without_loss_bulk_makes_no_urgent_message_late` bounds the slowest. On a link of half the stated rate, the slowest takes 472 ms |
| `bulk_from_many_peers_fills_the_downlink_only_with_its_standing_credit`, `rationed_peers_cannot_fill_the_downlink_with_messages_of_any_size` | **None.** A lying station can no longer address another, but a lying witness can, and its budget is more than a radio carries. So can lying stations with `--witnesses 0` |
| `a_ration_holds_back_bulk_until_the_peer_connects_anew`, `a_period_after_its_last_garbage_a_peer_can_take_part_in_a_healthy_epoch` | The blamed stations in `a_flood_from_14_stations_is_held_to_their_budgets_and_delays_nobody_else`, which get their budgets back after four periods |
| `bulk_gives_way_to_the_relays_of_a_slow_agreement` | `the_slowest_agreement_among_stations_spends_no_budget`, on a fast network and without bulk |
| `table_of_repair_options`, `bulk_times` | They were measurements |
| `any_two_packets_may_be_lost_but_not_three` | `any_one_packet_may_be_lost_in_any_order_but_not_two` |
| `repairs_that_are_malformed_or_disagree_rebuild_nothing` | QUIC checks a rebuilt packet. `garbage_under_a_live_connections_number_disturbs_nothing` |
| `a_node_saves_then_sends_and_stops_when_it_cannot_save` | `node`: `the_driver_keeps_its_promises_from_a_stations_first_start_to_its_departure` |
| `a_crowd_keeps_out_neither_a_reading_nor_an_order` | Nobody hands in readings. `node`: `a_crowd_does_not_keep_out_an_order` |

## The relay

Its rig now has 4 witnesses and 30 stations that cannot be reached, or 30 stations that are their own witnesses. No timeout changed.

| Old test | New form, or why it has no target |
|---|---|
| `fourteen_founders_and_every_witness_cannot_pin_a_false_key` | `less_than_a_quorum_and_a_false_authority_cannot_pin_a_false_key`, `a_key_that_the_operator_pinned_yields_to_no_proof`. It is weaker by design: a quorum of lying witnesses can pin a false key at a relay that has none |
| `one_honest_station_delivers_history_and_news_past_all_kinds_of_liar` | `one_honest_source_delivers_history_and_news_past_all_kinds_of_liar`, with more kinds of liar. Three never answer, and not four |
| `missed_takes_fifteen_stations_or_three_witnesses` | `missed_takes_a_proof_and_no_number_of_bare_claims`, `the_stream_alone_proves_a_missed_epoch` |
| `a_relay_finds_the_newest_scorecard_among_forged_and_stale_ones` | `a_relay_finds_the_newest_page_among_forged_foreign_and_stale_ones` |
| `a_reading_that_only_liars_have_is_handed_to_the_other_stations`, `a_reading_that_only_liars_have_is_handed_on_before_its_deadline`; the checker's `test_a_genuine_reading_is_taken_and_a_forged_one_refused` | `POST /readings` is gone. Witnesses sign a hoarded reading again (S4): the scenarios `hoard-then-crash` and `led-by-hoard` |
| `a_roster_is_served_from_its_epoch_on` | `a_roster_is_served_from_its_epoch_on_and_the_amendments_at_once` |
| `no_epoch_is_unknown_before_the_reach_has_a_key_and_all_are_once_the_roster_is_lost` | `no_epoch_is_unknown_before_the_reach_has_a_key_and_all_are_once_its_proof_is_lost` |

## The campaign, its judge and the command line

No scenario went, and none has another limit, period, Δ or seed. These changed. **After a failure** marks a change that was made because a run had failed.

| Scenario or test | Change, and why |
|---|---|
| All | **After a failure.** A script begins in the epoch before `first_epoch`, which is now two ticks or more after the key (K4). The 90 s still count from the launch |
| `split-8-8`, `split-2-14` | The first cut, of stations from stations, now drops no packet, and its epochs must be signed. The second, which parts the witnesses too, is as it was |
| `kill-14-then-15`, `basin-kill-14-then-15`, `absent-at-first` | The leading witness is killed as well |
| `hoard-then-crash`, `basin-STRATEGY` | The first witness lies with the stations. Only a witness can hoard, and 24 of the basin's 32 reaches begin with an honest leader. `swap-under-STRATEGY`, `swap-dead-under-hoard` and `ordeal-hoard` keep four honest witnesses, and have `led-by` twins |
| `ordeal-*` | The cut in the fifth swap parts the honest witnesses too, or it would drop nothing. Only the new `ordeal-led-by-hoard` and `ordeal-leaders-hit` reboot the leading witness and empty its disk |
| `liars-STRATEGY` | Stations no longer lead or coordinate, so those counters are demanded of a lying witness, in `led-by-STRATEGY`. **After a failure,** a hoarding station must have hidden a signature if a witness hoards, and otherwise have spoiled an attempt. Demanding the first always failed `liars-hoard`: under an honest leader no witness lacks a signature, so a station has none to hide |
| `reaches-apart-*`, which are new | **After a failure** beside seven other basins and a compiler, they run alone. Their limit and workload are as they were |
| `has_reading` | Without a quorum of witnesses, a server that was away since the reading's tick is excused, unless the reach was then sound for 30 s |
| `http-flood` | It asks for `proofs/key`, since `attestation` is gone |
| Every `retire` | It names in `--without` the stations that the scenario killed, or made `silent`, `selective` or `mixed` |
| `test_fifteen_shares_owe_no_reading_once_the_bad_dealers_are_gone` | The excuse is gone. `test_an_emptied_share_is_owed_in_two_epochs_if_a_quorum_kept_its_parts` |
| `test_a_new_witness_takes_a_seat_and_adds_none` | `test_a_new_witness_inherits_no_fault_and_five_need_four` |
| `old_shares_wait_for_a_dead_station_until_the_authority_retires_them` | **After a failure,** the leaver's erasure is read from its disk, since it no longer reports on keys once it has erased. The refusal for too few holders is now `k6_each_absent_station_must_be_named_and_too_many_cannot_be` |
| `a_stuck_a_dead_and_a_drifting_gauge_are_named_by_a_scorecard_that_openssl_accepts` | `a_stuck_a_dead_and_a_drifting_gauge_are_named_by_a_page_that_openssl_accepts` |

The judge follows the new table in `docs/guarantees.md`. It no longer excuses a cut among stations, an emptied station whose parts were kept, or a false `missed` in a partition with one
lying witness. It now excuses a second reading, or one within the tolerance, if no honest witness is up; the epochs that were unsettled when a witness lost its disk; any liar around a swap among stations, beyond
14 out; and, while no quorum of witnesses is up, `unknown` from a server that has had a fault since the reading.

## Faults, the judge, the founding and swaps

The files are in `crates/adversary/tests`. A test that kept its purpose and only gained its rule's number is not listed.

**Limits that changed with the design.** A willing swap may take 15 s and not 10, since a roster is dated two ticks ahead, and an obstructed one 30 s and not 60.
A founding with absent founders waits 45 s for them (K2), where it took under 30. A first reading may come in the fifteenth second, since `first_epoch` is two ticks ahead (K4).
Scores follow the epoch's signature, and no longer keep to the middle of the epoch.

| Old test | New form, or why it has no target |
|---|---|
| `excuses`: `a_permit_that_lying_witnesses_have_stranded_must_be_kept`, `any_other_epoch_of_lying_witnesses_must_be_settled_once_they_are_replaced` | The excuse is gone. Nothing but safety is promised among more lying witnesses than one: `judge`: `a_second_reading_is_found_unless_…`. That a permit is kept: `restarts`: `s4_a_reading_that_one_station_has_served_…` |
| `an_epoch_is_owed_on_time_as_soon_as_lying_witnesses_have_stamped_its_roster`, `lying_witnesses_that_have_stamped_do_not_excuse_…`, `a_late_successor_whose_share_a_station_lacks_is_no_excuse` | Witnesses do not stamp rosters. `judge`: `a_newcomers_first_start_excuses_no_epoch`; `late_rosters`: `r2_a_roster_that_comes_after_its_date_…`, `s5_a_roster_does_not_wait_for_its_shares` |
| `a_reach_whose_only_quorum_is_lost_with_a_disk_…`, `a_lost_disk_does_not_excuse_a_repair_that_was_overdue` | `judge`: `k5_a_lost_disk_excuses_the_key_only_if_the_parts_are_lost_too`, `a_missing_share_is_excused_only_by_…`. `a_reach_that_has_lost_its_key_must_still_settle_what_it_can` |
| `a_witness_that_loses_its_disk_does_not_excuse_a_key_…` | The same, in `judge` |
| `an_epoch_hangs_only_while_a_silent_witness_decides_it`, `a_silent_witness_excuses_no_other_delay_…`, `a_witness_that_restarts_when_an_epoch_is_overdue_…`, `a_lying_witness_that_shows_its_stamp_is_not_silent` | No epoch may hang any more. `judge`: `c3_a_silent_witness_excuses_no_epoch_that_is_left_unknown` |
| `outages`: `a_fault_of_its_own_keeps_a_station_out_until_its_repair_is_overdue` | `judge`: `a_restart_keeps_a_station_out_for_two_more_epochs_…`, `a_missing_share_is_excused_only_by_…` |
| `a_fault_from_before_its_last_share_…`; the other four | `judge`: `a_fault_from_before_a_swap_…`; the same, in `judge` |
| `founding`: `longer_rounds_get_past_bad_dealers_where_messages_are_slow`, `founders_on_a_swamped_machine_…` | There are no paces. `k3_bad_dealers_do_not_stop_a_founding_…`, `k4_founders_on_swamped_machines_…`. The witnesses' own links are no longer slowed, since their rounds go by the clock |
| `a_confirmed_key_waits_for_slow_witnesses`, `the_first_epoch_is_signed_though_the_key_is_stalled_into_it` | `k2_founders_wait_for_slow_witnesses`, `k4_a_key_that_comes_late_costs_only_…`. It demands less: K4 now gives that epoch up |
| `overload`: `founders_who_must_wait_for_their_key_seldom_greet_each_other`, `a_founder_that_missed_the_key_learns_it_from_the_first_reports` | `…_do_not_greet_again`, `…_learns_it_within_an_epoch_of_coming_back` |
| `while_the_witnesses_are_swamped_a_peer_is_asked_once_an_epoch`; `rescues`: `a_rescue_recalls_as_many_…`; `swaps`: `a_swap_takes_under_ten_seconds_…`, `a_station_that_slept_through_generations_…` | `while_the_witnesses_are_swamped_each_is_asked_once_an_epoch`; `k6_a_rescue_recalls_as_many_…`; `r1_a_swap_takes_fifteen_seconds_…`, `k1_a_station_that_slept_through_sharings_…` |
| `no_hearing_is_held_for_an_epoch_before_the_first` | `c1_nothing_is_voted_on_for_an_epoch_before_the_first` |
| `attempts_that_are_too_much_together_…`, `an_attempt_that_is_too_much_for_a_few_…`, `a_quick_attempt_does_not_leave_out_…`, `bad_dealers_cannot_hold_a_swap_up_where_…` | `k4_starved_machines_leave_no_station_without_a_share`, `k3_bad_dealers_cannot_hold_a_swap_up_on_starved_machines`, at the same prices. Witnesses now pay too, for each post |
| `promises`: `witnesses_that_forget_a_stamp_give_no_second_one`; `the_judge_counts_who_is_out` | `c5_witnesses_that_forget_a_permit_…`; moved to `judge`. The splits now part the witnesses too, and the leading one lies |
| `regressions`: `liars_who_say_that_time_has_ended_…`, `a_report_counts_though_its_station_is_in_another_generation` | A welcome names no time: `c5_liars_who_answer_first_…`. `a1_a_report_counts_though_…` |
| `repairs`: both; `swaps`: `fourteen_emptied_disks_…`, `stations_that_keep_asking_for_shares_…` | A lost disk needs no ceremony. `repairs`: the `k5_` tests, and `k2_a_station_that_keeps_pleading_…` |
| `reputation`: `a_scorecard_that_cannot_be_signed_…`, `thirty_stations_spend_little_on_a_scorecard`, `fourteen_slanderers_…_get_nothing_sent_near_a_tick` | `k7_a_page_that_cannot_be_signed_…`, `k7_thirty_stations_spend_little_on_a_page`, `k7_fourteen_slanderers_…_get_no_scores_sent_near_a_tick` |
| `rescues`: `a_permitted_successor_is_signed_though_…` (two), `a_successor_that_no_earlier_sharing_can_sign_…`; `split_successions`: `a_successor_that_turns_up_after_its_shares_were_dropped_…` | The group key signs no roster, and no sharing is dropped. `late_rosters`: `s5_a_roster_does_not_wait_for_its_shares`; `rescues`: `s5_a_swap_ordered_while_a_share_is_lacking_…` |
| `a_permitted_reading_does_not_wait_for_the_rescue`, `a_rescue_goes_straight_to_…`, `stations_that_restart_still_know_…`, `liars_who_offer_the_newest_shares_…`, `a_swap_ordered_while_…` | `s5_readings_are_signed_with_the_old_shares_…`, `k2_a_rescue_goes_from_the_newest_…`, `k6_nodes_that_restart_…`, `k2_liars_who_confirm_…`, `s5_a_swap_ordered_while_…` |
| `swaps`: `a_generation_held_hostage_…`, `a_rescue_recalls_the_outgoing_station_…` | `rescues`: the `k2_` tests, and `k6_a_rescue_recalls_…` |
| `restarts`: `a_lying_witness_cannot_talk_one_with_no_disk_…`, `nor_can_lying_stations_…` | `c5_a_witness_with_no_disk_and_a_slow_clock_…`. Its clock is 1 ms less than a period behind, since a whole period now counts as lying |
| `split_successions`: `a_succession_shown_to_two_witnesses_…`, `a_succession_that_the_liars_decide_at_two_witnesses_…`, `witnesses_that_a_partition_has_split_…` | There are no elections. `late_rosters`: `r2_a_roster_that_comes_after_its_date_…`, `c4_witnesses_that_a_partition_has_split_…` |
| `a_witness_that_is_seated_after_the_tick_…`, `a_succession_that_is_signed_after_the_tick_…`, `stations_that_start_a_generation_in_distant_terms_…`, `a_witness_that_has_missed_a_swap_of_witnesses_…` | `late_rosters`: `r4_a_new_witness_votes_…`, `s5_a_roster_does_not_wait_…`, `a11_stations_that_start_a_roster_…`, `r3_a_station_that_has_heard_of_the_new_witnesses_…`. A witness that has missed a roster is in `basin-protocol`'s `r3_` tests |
| `stragglers`: both | The same, with a straggling leader, which is now a witness, besides |
| `succession_faults`: all | `swap_faults`; `the_pooled_shares_show_…` is `judge`: `the_loot_shows_a_ceremony_that_lowers_the_threshold` |
| `swap_times`: `a_willing_swap_on_cellular_links_…`, `an_order_that_has_just_missed_a_quick_attempt_…`; `swaps`: `thirty_stations_swap_on_cellular_links`, `willing_swaps_on_cellular_links` | `swap_times`: `r1_a_willing_swap_takes_fifteen_seconds_at_most_…`, `r1_willing_swaps_ordered_at_any_moment` |
| `every_station_knows_a_willing_successor_by_its_first_tick` | `r2_every_station_knows_a_roster_before_its_date_…` |
| `dealings_revealed_late_…` (three), `nor_does_a_repair_…`, `a_flood_that_only_its_victim_notices_…`; `swaps`: `liars_who_flood_one_station_with_dealings_…`, `obstructed_swaps_on_cellular_links` | No liar can address a station, and none passes a dealing on. `swap_times`: `k4_dealings_shown_late_to_one_witness_…`, `r1_swaps_among_fourteen_liars_…` |
| `swaps`: `the_outgoing_station_erases_its_share_though_the_successor_is_signed_late` | `k6_the_outgoing_station_erases_its_share_and_leaves_though_it_was_cut_off` |
| `the_pooled_shares_show_a_ceremony_that_skips_the_erasure` | `judge`: `k1_k6_the_loot_shows_a_share_or_a_key_that_is_not_erased` |
| `a_station_that_falls_behind_in_the_last_phase_…`, `a_certain_attempt_that_fails_costs_one_epoch`, `quick_results_that_only_some_see_confirmed_…` | `k4_a_station_that_falls_behind_during_a_plan_…`, `k4_a_plan_that_fails_costs_its_limit_and_no_epoch`, `k4_liars_whose_posts_reach_only_some_witnesses_…` |
| `an_expired_order_to_erase_is_not_obeyed_…`, `a_station_that_was_cut_off_from_an_order_to_erase_…` | Orders do not expire. `k6_a_station_erases_on_nothing_less_than_…`, `k6_an_order_to_erase_reaches_…` |
| `world`: `a_node_outside_the_peers_is_refused` | A witness hears callers. `b1_stations_hear_witnesses_and_never_each_other`, `b1_a_listener_hears_a_caller_…` |

## Scripted attacks

The 134 tests of these files in `crates/adversary/tests`. A new form is a test in `crates/adversary/tests/attacks`.

| `ambushes.rs` | New form, or why it has no target |
|---|---|
| `one_liar_cannot_corrupt_attempt_after_attempt_while_others_hold_them_open` | `signing::s2_fourteen_stallers_spoil_fourteen_attempts_and_no_more_and_none_in_the_next_epoch` |
| `a_mandate_shown_to_some_just_before_a_tick_draws_no_complaint_of_the_new_leader` | `agreement::a11_a_new_term_shown_to_some_at_any_moment_costs_no_epoch_and_no_second_leader` |
| `nudges_for_old_slots_and_a_stamp_for_the_last_epoch_of_all_do_not_stop_a_station` | `history::calls_and_questions_about_any_epoch_at_all_set_nobody_asking`, `consensus::c2_a_lying_witness_cannot_crowd_out_the_votes_of_an_unfinished_epoch` |
| `questions_about_ancient_epochs_do_not_set_the_whole_reach_asking` | `history::calls_and_questions_about_any_epoch_at_all_set_nobody_asking` |
| `groundless_doubts_do_not_make_a_newcomer_call_a_trial_for_each_epoch_that_it_lacks` | There are no doubts or trials: `missed` proves itself. `history::c2_a_missed_epoch_can_still_be_proved_after_a_restart_and_to_a_newcomer` |

| `forks.rs` | New form, or why it has no target |
|---|---|
| `a_hidden_permit_leaves_no_room_for_a_rival` | Nobody elects a roster: only the authority signs one (R1). `consensus::c2_c4_a_permit_that_only_the_liars_hold_is_never_settled_as_missed` |
| `a_hidden_election_gets_no_stamp_from_a_teller_that_has_seconded_its_rival` | Nobody elects a roster: only the authority signs one (R1). `swaps::k6_three_lying_witnesses_get_no_second_reading_and_no_share_erased_across_a_swap` |
| `nor_does_it_get_one_in_the_next_epoch` | Nobody elects a roster: only the authority signs one (R1). |
| `an_outgoing_and_an_incoming_witness_do_not_stamp_one_epoch` | `rosters::r3_r4_old_and_new_witnesses_never_both_sign_one_epoch` |
| `without_witnesses_an_outgoing_and_an_incoming_station_do_not_decide_one_epoch` | `rosters::r2_without_witnesses_an_outgoing_and_an_incoming_station_do_not_decide_one_epoch` |
| `a_witness_that_skips_a_generation_stamps_no_reading_of_the_one_before` | A witness learns rosters only in order, so it can skip none. `rosters::r3_a_station_that_is_two_swaps_behind_is_told_no_false_missed` |
| `a_witness_that_stamps_a_late_swap_of_witnesses_stamps_no_reading_after_it` | `rosters::r3_r4_old_and_new_witnesses_never_both_sign_one_epoch` |
| `a_witness_whose_clock_is_ahead_hands_over_no_epoch_that_it_has_stamped` | `rosters::c5_nor_do_they_if_the_bridge_restarts_loses_its_disk_or_runs_ahead` |
| `a_station_that_is_two_swaps_behind_takes_no_closing_from_a_witness_that_is_ahead` | `rosters::r3_a_station_that_is_two_swaps_behind_is_told_no_false_missed` |
| `a_witness_closes_no_epoch_that_it_may_have_handed_over` | `rosters::r3_r4_old_and_new_witnesses_never_both_sign_one_epoch`, `rosters::c5_nor_do_they_if_the_bridge_restarts_loses_its_disk_or_runs_ahead` |
| `a_closing_among_the_new_witnesses_is_no_ground_for_a_trial_among_the_old` | There are no closings or trials. `rosters::r3_a_station_that_is_two_swaps_behind_is_told_no_false_missed` |

| `liars.rs` | New form, or why it has no target |
|---|---|
| `the_command_line_knows_every_strategy` | `strategies::the_command_line_knows_every_strategy` |
| `silent_liars_help_with_the_key_and_then_send_nothing` | `strategies::silent_liars_help_with_the_key_and_then_send_nothing` |
| `fourteen_stallers_spoil_fourteen_attempts_of_one_honest_coordinator` | `signing::s2_fourteen_stallers_spoil_fourteen_attempts_and_no_more_and_none_in_the_next_epoch` |
| `late_reveals_drag_the_slow_agreement_of_thirty_to_its_last_round` | `strategies::a8_late_chains_drag_thirty_stations_to_their_last_round` |
| `late_reveals_try_every_finale` | `strategies::a6_a8_late_reveals_try_every_finale` |
| `bad_leaders_try_every_abuse` | `strategies::a2_a4_bad_leaders_try_every_abuse` |
| `equivocators_get_no_second_reading_even_with_no_honest_witness` | Four lying witnesses are no longer borne (section 2); three are. `strategies::a4_c2_equivocators_sign_anything_and_get_no_second_reading`, `strategies::a3_to_a9_three_lying_witnesses_and_fourteen_stations_get_one_reading_exactly_in_range` |
| `in_a_partition_it_is_the_witnesses_that_stop_a_second_reading` | `strategies::c1_in_a_partition_it_is_three_honest_witnesses_that_stop_a_second_reading` |
| `a_selective_leader_lingers_until_the_last_moment` | Lingering is now part of `late-reveal` and `worst`. `strategies::a6_a8_late_reveals_try_every_finale`, `strategies::selective_liars_cost_no_epoch` |
| `pleaders_force_sharing_after_sharing_and_keep_no_station_from_its_share` | `pleas::k2_pleaders_force_sharing_after_sharing_and_keep_no_station_from_its_share` |
| `fourteen_pleaders_who_hoard_successors_until_the_tick_strip_nobody` | `pleas::k2_fourteen_pleaders_strip_nobody` |
| `mixed_liars_all_draw_the_same_and_in_time_draw_everything` | `strategies::mixed_liars_all_draw_the_same_and_in_time_draw_everything` |
| `the_worst_epoch_of_thirty_on_cellular_links_meets_its_deadline` | `signing::s2_the_worst_epoch_meets_its_deadline_on_cellular_links` |
| `a_hoarded_reading_is_returned_even_if_every_honest_node_crashes_and_the_liars_leave` | `consensus::s4_a_hoarded_reading_is_returned_even_if_every_honest_node_crashes_and_the_liars_leave` |
| `hoarders_hide_their_signatures_and_deny_them_to_a_station_that_asks` | `history::s4_hoarders_hide_their_signatures_and_deny_them_in_vain` |
| `a_station_with_an_empty_disk_believes_no_false_history` | `history::c5_an_empty_disk_believes_no_false_history` |
| `a_flood_is_felt_and_costs_no_epoch` | `strategies::b2_a_flood_is_felt_and_costs_no_epoch` |
| `a_flood_of_short_questions_does_not_fill_the_leaders_uplink` | The bound is now three rations in bytes; it was 600 messages. `strategies::b2_a_flood_of_short_questions_does_not_fill_the_leaders_uplink` |
| `every_strategy_fails_on_cellular_links_with_a_lying_witness_or_none_at_all` | `strategies::every_strategy_fails_on_cellular_links_with_a_lying_witness_or_none_at_all` |
| `a_lying_deputy_gets_no_second_certificate_with_a_lying_leader` | There is no deputy; the second view takes its place. `agreement::a6_a7_a_certificate_shown_to_one_at_any_moment_leaves_no_room_for_another_result`, `agreement::a9_a_second_result_at_any_moment_gets_no_second_decision` |
| `a_lying_deputy_does_not_depose_an_honest_leader` | `strategies::a11_a_lying_witness_that_is_next_in_line_does_not_depose_an_honest_leader` |

| `worst_epoch.rs` | New form, or why it has no target |
|---|---|
| `the_worst_epoch_meets_its_deadline` | `signing::s2_the_worst_epoch_meets_its_deadline_on_cellular_links`, `signing::s2_without_witnesses_the_worst_epoch_meets_its_deadline_on_cellular_links` |
| `the_worst_epoch_meets_its_deadline_when_hops_take_up_to_half_of_delta` | `signing::s2_the_worst_epoch_meets_its_deadline_when_hops_take_up_to_half_of_delta`, `signing::s2_without_witnesses_the_worst_epoch_meets_its_deadline_when_hops_take_up_to_half_of_delta`. Both have the old link. **The second fails on all three seeds** and is marked `ignore`: the first design met this deadline without witnesses, and the second does not |
| `liars_gain_no_time_by_staying_out_of_the_opening` | There is no opening to stay out of: attempts follow one another. |
| `a_starved_reach_gets_past_its_liars_over_several_hearings` | `signing::s4_a_starved_reach_gets_past_its_liars_in_the_end` |
| `spread` | It was a measurement and asserted nothing. The tests of the worst epoch print their latencies. |
| `the_deputy_spares_the_slow_agreement_when_the_leader_dies` | There is no deputy. `signing::a11_a_leader_that_dies_costs_one_second_view_and_no_epoch` |

| `objections.rs` | New form, or why it has no target |
|---|---|
| `a_swap_that_is_ordered_just_too_late_for_a_steady_attempt` | There are no objections to a ceremony and no paces. `swaps::k4_a_swap_among_fourteen_bad_dealers_is_in_time`, `swaps::k4_a_swap_among_fourteen_bad_dealers_is_in_time_without_witnesses` |
| `a_swap_whose_steady_attempt_waits_in_vain_for_a_dead_newcomer` | `swaps::k2_a_dead_newcomer_holds_up_no_swap_and_gets_its_share_when_it_comes` |
| `a_swap_that_is_ordered_during_a_steady_repair` | `swaps::k2_a_swap_that_is_ordered_at_any_moment_of_a_repair_is_in_time` |
| `a_repair_that_recalls_stations_which_have_left` | `repairs::k2_a_swap_deals_from_the_older_sharing_if_too_few_honest_stations_hold_the_newest`, `swaps::s5_k6_a_station_that_has_left_signs_with_the_old_sharing_and_that_is_on_time` |
| `repairs_of_a_seat_that_is_in_debt_for_earlier_ones` | `repairs::k2_so_are_those_of_a_seat_that_has_pleaded_before` |
| `liars_who_offer_older_shares_hold_up_no_swap_in_a_series` | `swaps::k2_s5_liars_who_keep_old_sharings_alive_hold_up_no_swap_in_a_series` |

| `rival_permits.rs` | New form, or why it has no target |
|---|---|
| `an_epoch_with_permits_for_two_levels_ends_as_missed` | With two lying witnesses such an epoch may now stay unknown (section 2). `consensus::s1_nobody_signs_against_its_own_permit` |
| `a_rival_does_not_stop_a_permit_that_all_hold` | `consensus::s1_a_rival_does_not_stop_a_permit_that_all_hold` |

| `rigged_polls.rs` | New form, or why it has no target |
|---|---|
| `rigged_polls_cost_no_epoch_without_witnesses` | There are no polls. `swaps::r1_k4_nor_does_any_without_witnesses` |
| `rigged_polls_cost_no_epoch_with_a_lying_witness` | `swaps::r1_k4_no_strategy_makes_a_swap_late_or_costs_it_an_epoch` |
| `four_lying_witnesses_get_no_second_successor_on_a_timely_network` | Nobody elects a roster: only the authority signs one (R1). |
| `three_lying_witnesses_get_no_second_successor_on_a_timely_network` | Nobody elects a roster: only the authority signs one (R1). `swaps::k6_three_lying_witnesses_get_no_second_reading_and_no_share_erased_across_a_swap` |
| `fourteen_liars_rig_polls_on_cellular_links` | `swaps::k4_a_swap_among_fourteen_bad_dealers_is_in_time`, `swaps::k4_a_swap_among_fourteen_silent_liars_is_in_time` |

| `late_elections.rs` | New form, or why it has no target |
|---|---|
| `an_election_that_is_completed_after_the_tick_does_not_cut_that_epoch_short` | A roster that comes after its date may now cost that epoch (R2). `rosters::r2_a_roster_that_liars_hold_back_costs_its_first_epoch_at_most_and_none_if_it_comes_in_time` |
| `a_lock_that_one_station_holds_is_heard_of_before_a_rival_is_nominated` | Nobody elects a roster: only the authority signs one (R1). `consensus::c3_silent_liars_that_could_complete_either_side_leave_nothing_unknown` |
| `a_first_election_that_is_completed_after_the_tick_is_signed_in_that_epoch` | The founding is a record, and needs no signature by the group key (K4). |
| `a_hidden_election_that_is_shown_to_some_stations_costs_no_epoch` | `rosters::r2_a_roster_that_liars_hold_back_costs_its_first_epoch_at_most_and_none_if_it_comes_in_time` |
| `a_hidden_election_that_is_shown_to_the_witnesses_costs_no_epoch` | `rosters::r2_a_roster_that_liars_hold_back_costs_its_first_epoch_at_most_and_none_if_it_comes_in_time` |
| `a_hidden_permit_that_is_shown_as_the_showing_of_locks_ends_costs_no_epoch` | `rosters::r2_a_roster_that_liars_hold_back_costs_its_first_epoch_at_most_and_none_if_it_comes_in_time` |
| `a_newcomer_that_hears_of_a_hidden_election_last_is_bound_with_the_rest` | `swap` hands the roster to the newcomer itself (R1). `swaps::r1_k4_no_strategy_makes_a_swap_late_or_costs_it_an_epoch` |
| `a_hidden_election_that_changes_the_tellers_costs_no_epoch` | `rosters::r3_r4_old_and_new_witnesses_never_both_sign_one_epoch`, `swaps::r1_k4_no_strategy_makes_a_swap_late_or_costs_it_an_epoch` |
| `witnesses_that_hear_late_of_a_swap_of_witnesses_stamp_it_within_that_epoch` | Old witnesses do not vote on a new roster. `rosters::r3_r4_old_and_new_witnesses_never_both_sign_one_epoch` |
| `a_newcomer_gives_no_share_for_a_late_successor_while_the_old_roster_has_the_epoch` | The group key signs no roster. |
| `witnesses_stamp_the_epoch_in_which_they_learn_of_their_roster_only_if_shown_its_stamps` | There are no handovers. `rosters::r3_r4_old_and_new_witnesses_never_both_sign_one_epoch` |

| `handovers.rs` | New form, or why it has no target |
|---|---|
| `a_successor_whose_predecessor_lacks_shares_costs_no_epoch` | `swaps::s5_k6_a_station_that_has_left_signs_with_the_old_sharing_and_that_is_on_time` |
| `the_successor_of_a_dead_station_signs_from_its_first_epoch` | `swaps::s5_the_successor_of_a_dead_station_costs_no_epoch_among_hoarders` |
| `a_station_that_has_left_helps_to_finish_what_was_hoarded_and_to_sign_until_the_repair` | `swaps::s5_k6_a_station_that_has_left_signs_with_the_old_sharing_and_that_is_on_time` |
| `a_station_that_has_left_signs_only_what_a_quorum_of_the_present_ones_would` | A permit is final, so one that has left signs as any other does (S1). `history::k7_identities_that_have_left_get_no_share_for_an_epoch_under_a_page` |
| `the_first_epoch_that_needs_the_old_shares_is_on_time` | `swaps::s5_k6_a_station_that_has_left_signs_with_the_old_sharing_and_that_is_on_time` |
| `stations_that_return_late_in_an_epoch_sign_it_at_once_and_the_next_on_time` | `swaps::s5_a_coordinator_that_returns_on_an_empty_disk_finds_the_old_sharing_in_time` |

| `split_successions.rs` | New form, or why it has no target |
|---|---|
| `a_succession_shown_to_two_witnesses_does_not_stop_a_reach_whose_fourth_is_dead` | `swaps::r4_selective_liars_do_not_stop_the_swap_of_a_dead_witness` |
| `a_succession_that_the_liars_decide_at_two_witnesses_does_not_stop_it_either` | `swaps::r4_selective_liars_do_not_stop_the_swap_of_a_dead_witness` |
| `witnesses_that_a_partition_has_split_go_on_without_the_dead_one` | `consensus::c3_silent_liars_that_could_complete_either_side_leave_nothing_unknown`, `swaps::r4_selective_liars_do_not_stop_the_swap_of_a_dead_witness` |
| `a_witness_that_is_seated_after_the_tick_stamps_that_epoch_in_a_dead_ones_place` | `swaps::r4_selective_liars_do_not_stop_the_swap_of_a_dead_witness`, `rosters::r2_a_roster_that_liars_hold_back_costs_its_first_epoch_at_most_and_none_if_it_comes_in_time` |
| `a_succession_that_is_signed_after_the_tick_costs_no_epoch` | `rosters::r2_a_roster_that_liars_hold_back_costs_its_first_epoch_at_most_and_none_if_it_comes_in_time` |
| `a_successor_that_turns_up_after_its_shares_were_dropped_does_not_lose_the_key` | No sharing is dropped without an erasure (K6). `pleas::k6_the_last_sharing_that_the_honest_hold_outlasts_any_number_that_they_do_not` |
| `stations_that_start_a_generation_in_distant_terms_still_find_a_common_coordinator` | Terms outlast rosters, and coordinators do not wait to be chosen. `agreement::a11_a_new_term_shown_to_some_at_any_moment_costs_no_epoch_and_no_second_leader` |
| `a_witness_that_has_missed_a_swap_of_witnesses_takes_no_closings_from_the_old_ones` | `rosters::r3_a_station_that_is_two_swaps_behind_is_told_no_false_missed` |

| `trials.rs` | New form, or why it has no target |
|---|---|
| `a_lying_witness_and_an_absent_one_get_no_false_missed` | `consensus::c2_c4_a_permit_that_only_the_liars_hold_is_never_settled_as_missed` |
| `without_witnesses_a_late_permit_does_not_part_the_stations` | `consensus::c1_c4_liars_gain_nothing_from_decides_that_straddle_the_deadline`, `consensus::s4_a_hoarded_reading_is_returned_even_if_every_honest_node_crashes_and_the_liars_leave` |
| `a_trial_after_healing_is_shown_the_permit_of_an_earlier_one` | `consensus::c3_silent_liars_that_could_complete_either_side_leave_nothing_unknown` |
| `an_empty_disk_does_not_deny_a_reading_during_a_short_partition` | With four that do a witness's work: three stations alone no longer bear a lost disk. `consensus::c5_an_empty_disk_does_not_deny_a_reading_during_a_partition` |
| `a_station_that_gave_no_share_still_remembers_an_unsigned_permit_after_a_restart` | Witnesses save the lock and the permit; stations save nothing (S4). `consensus::c2_c5_a_split_outlasts_a_blackout_and_still_ends`, `consensus::s4_a_hoarded_reading_is_returned_even_if_every_honest_node_crashes_and_the_liars_leave` |
| `a_permit_shown_at_the_end_of_the_liars_last_round_reaches_all` | There are no trials to time a permit against. `consensus::c2_c4_a_permit_that_only_the_liars_hold_is_never_settled_as_missed`, `consensus::c1_c4_liars_gain_nothing_from_decides_that_straddle_the_deadline` |
| `closings_among_either_witnesses_open_a_trial_around_their_swap` | `rosters::r3_r4_old_and_new_witnesses_never_both_sign_one_epoch`, `rosters::r3_a_station_that_is_two_swaps_behind_is_told_no_false_missed` |

| `appeals.rs` | New form, or why it has no target |
|---|---|
| `an_even_split_without_liars_is_signed` | `consensus::c3_silent_liars_that_could_complete_either_side_leave_nothing_unknown` |
| `a_silent_liar_that_could_complete_either_side_holds_up_neither` | `consensus::c3_silent_liars_that_could_complete_either_side_leave_nothing_unknown` |
| `three_silent_liars_of_seven_leave_nothing_unknown` | `consensus::c3_silent_liars_that_could_complete_either_side_leave_nothing_unknown` |
| `fourteen_silent_liars_of_thirty_leave_nothing_unknown` | `consensus::c3_silent_liars_that_could_complete_either_side_leave_nothing_unknown` |
| `a_split_outlasts_a_blackout_and_still_ends` | `consensus::c2_c5_a_split_outlasts_a_blackout_and_still_ends` |
| `a_backlog_of_split_epochs_ends_in_time` | `consensus::c3_a_backlog_of_split_epochs_ends_in_time` |
| `permits_for_two_levels_end_as_missed` | Two permits need more liars than the right column bears, and the epoch may then stay unknown. `consensus::s1_nobody_signs_against_its_own_permit` |
| `one_liar_cannot_make_a_quorum_of_waivers_final` | There are no waivers. `consensus::c2_c4_a_permit_that_only_the_liars_hold_is_never_settled_as_missed`, `consensus::c1_c4_liars_gain_nothing_from_decides_that_straddle_the_deadline` |
| `one_liar_gets_no_signature_from_stations_that_have_locked_and_restarted` | `consensus::c2_c5_a_split_outlasts_a_blackout_and_still_ends`, `consensus::c2_c4_a_permit_that_only_the_liars_hold_is_never_settled_as_missed` |
| `one_liar_gets_no_lock_on_old_waivers_from_stations_that_have_voted_since` | There are no waivers. `consensus::c1_c4_liars_gain_nothing_from_decides_that_straddle_the_deadline` |
| `a_station_that_says_missed_can_still_show_why_after_a_restart` | `history::c2_a_missed_epoch_can_still_be_proved_after_a_restart_and_to_a_newcomer` |
| `a_station_that_says_missed_can_show_a_newcomer_why` | `history::c2_a_missed_epoch_can_still_be_proved_after_a_restart_and_to_a_newcomer` |
| `a_station_that_says_missed_without_a_proof_helps_those_that_have_no_permit` | A proof of `missed` is kept until a page takes its place (K7). |
| `a_clock_that_was_an_hour_ahead_does_not_hold_up_an_appeal_for_an_hour` | `consensus::c5_a_clock_that_was_an_hour_ahead_does_not_hold_up_a_split_for_an_hour` |
| `liars_gain_nothing_from_waivers_that_straddle_a_vote` | `consensus::c1_c4_liars_gain_nothing_from_decides_that_straddle_the_deadline` |
| `liars_that_show_hidden_precedents_at_any_moment_cannot_keep_the_votes_apart` | There are no precedents; locks take their place. `consensus::c1_c4_liars_gain_nothing_from_decides_that_straddle_the_deadline` |

| `precedents.rs` | New form, or why it has no target |
|---|---|
| `a_message_for_the_next_epoch_that_comes_a_little_early_is_kept` | `agreement::a1_a_message_for_the_next_epoch_that_comes_a_little_early_is_kept` |
| `a_late_share_is_not_taken_for_another_message` | `signing::s3_a_late_share_is_not_taken_for_another_attempt` |
| `an_oversized_signing_request_is_refused_before_any_work` | `signing::s3_a_request_with_too_many_signers_is_refused_and_a_nonce_signs_once` |
| `limits_on_a_flood_do_not_starve_an_honest_station_that_is_catching_up` | `history::b2_limits_on_a_flood_do_not_starve_a_node_that_is_catching_up` |
| `catching_up_does_not_stall_on_peers_that_promise_readings_and_send_none` | Nobody promises readings before sending them. `history::catching_up_does_not_stall_on_peers_that_say_nothing`, `history::c5_an_empty_disk_believes_no_false_history` |
| `a_dealers_polynomial_of_the_wrong_length_is_refused` | Only the short one; `threshold` tests both lengths. `strategies::k3_k6_bad_dealers_try_every_cheat_at_the_founding_and_no_honest_dealer_is_barred` |

| `old_slots.rs` | New form, or why it has no target |
|---|---|
| `a_lying_witness_cannot_crowd_out_the_stamps_of_an_unfinished_reading` | `consensus::c2_a_lying_witness_cannot_crowd_out_the_votes_of_an_unfinished_epoch` |
| `identities_that_have_left_get_no_second_reading_from_stations_that_are_copying_the_history` | It failed, until stations refused every epoch under a settled page. `history::k7_identities_that_have_left_get_no_share_for_an_epoch_under_a_page` |

| `allowances.rs` | New form, or why it has no target |
|---|---|
| `an_opening_that_one_liar_can_spoil_does_not_use_up_the_shares` | There is no opening. `signing::s3_liars_cannot_make_the_one_honest_coordinator_use_up_its_allowance` |
| `nor_does_one_that_is_interrupted_after_three_attempts` | `signing::s3_liars_cannot_make_the_one_honest_coordinator_use_up_its_allowance` |
| `nor_after_five` | `signing::s3_liars_cannot_make_the_one_honest_coordinator_use_up_its_allowance` |

| `obstructed_repairs.rs` | New form, or why it has no target |
|---|---|
| `a_backlog_that_cannot_be_signed_adds_no_work_as_it_grows_and_is_cleared_after_the_repair` | `repairs::s4_a_backlog_that_cannot_be_signed_adds_no_work_as_it_grows_and_is_cleared_afterwards` |
| `a_second_quick_attempt_waits_for_the_slow_hellos_of_stations_that_are_there` | There are no hellos: keys stay posted (K1). |
| `a_share_that_is_lost_as_a_steady_attempt_begins_is_replaced_within_the_minute` | `repairs::k2_so_is_one_that_is_lost_at_any_moment_of_a_plan`, `repairs::k2_a_share_that_is_gone_for_good_is_replaced_within_the_minute_among_thirteen_obstructors`, `repairs::k5_an_emptied_disk_among_fourteen_liars_that_refuse_everything_signs_within_two_epochs` |
| `so_is_that_of_a_seat_in_debt` | `repairs::k2_so_are_those_of_a_seat_that_has_pleaded_before` |
| `so_is_one_that_is_lost_at_any_moment_of_the_attempt` | `repairs::k2_so_is_one_that_is_lost_at_any_moment_of_a_plan` |
| `liars_who_offer_older_shares_spoil_no_steady_repair` | The source of a plan follows from the log, and nobody offers one (K2). `swaps::k2_s5_liars_who_keep_old_sharings_alive_hold_up_no_swap_in_a_series` |
| `a_swap_does_not_sit_out_an_attempt_in_which_too_few_have_dealt` | `repairs::k4_a_swap_waits_for_dealers_that_were_away_and_no_longer` |
| `nor_one_in_which_too_few_have_dealt_soundly` | `repairs::k4_a_swap_waits_for_dealers_that_were_away_and_no_longer` |
| `a_swap_deals_the_older_shares_if_too_few_honest_stations_hold_the_newest` | `repairs::k2_a_swap_deals_from_the_older_sharing_if_too_few_honest_stations_hold_the_newest` |
| `a_liar_cannot_object_to_a_steady_attempt_beside_a_dogged_one` | There are no objections to a ceremony. |
| `liars_cannot_make_a_swap_doubt_a_sharing_that_has_not_failed` | Nobody offers or doubts a sharing (K2). `swaps::k2_a_swap_that_is_ordered_at_any_moment_of_a_repair_is_in_time`, `swaps::k2_a_dead_newcomer_holds_up_no_swap_and_gets_its_share_when_it_comes` |

| `pleas.rs` | New form, or why it has no target |
|---|---|
| `a_station_that_is_first_to_learn_of_a_generation_gets_its_share_of_the_next` | A plea is a post that only witnesses read. `pleas::k2_pleaders_force_sharing_after_sharing_and_keep_no_station_from_its_share` |
| `a_station_that_is_last_to_learn_of_a_generation_gets_its_share_of_the_next` | `pleas::k2_pleaders_force_sharing_after_sharing_and_keep_no_station_from_its_share`, `repairs::k3_a_station_that_was_cheated_in_its_sleep_convicts_the_dealer_and_is_repaired` |
| `a_peer_that_passes_on_a_spent_order_is_still_heard_but_a_forger_is_not` | An order never goes stale, and the judge forbids blame among the honest in every run. `pleas::k6_an_order_to_retire_outlives_the_sharings_that_come_after_it` |
| `the_last_sharing_that_the_honest_hold_outlasts_any_number_that_they_do_not` | `pleas::k6_the_last_sharing_that_the_honest_hold_outlasts_any_number_that_they_do_not` |
| `pleas_stop_bringing_generations_when_too_many_are_unerased_but_a_swap_or_a_retirement_works` | `pleas::k2_liars_who_take_turns_to_plead_get_a_sharing_ever_more_seldom`, `pleas::k6_an_order_to_retire_outlives_the_sharings_that_come_after_it` |
| `liars_who_take_turns_to_plead_get_a_generation_only_now_and_then_once_many_are_unerased` | `pleas::k2_liars_who_take_turns_to_plead_get_a_sharing_ever_more_seldom` |
| `an_order_to_retire_outlives_the_generations_that_come_while_it_travels` | `pleas::k6_an_order_to_retire_outlives_the_sharings_that_come_after_it` |
| `a_thief_who_takes_one_station_at_a_time_gets_no_key_if_each_swap_is_followed_by_a_retirement` | `pleas::k6_a_thief_who_takes_one_station_at_a_time_gets_no_key_if_each_swap_is_followed_by_a_retirement` |

## Tests that changed after they failed

An independent check, by somebody who had written none of this, compared each old form with its new one at `bca0611`.

| Change | Was the old form wrong? | Is the new one as strict? |
|---|---|---|
| The hallmark of `hoard` | Yes. Only a coordinator sees shares, so no station can hoard | Yes. `signatures_hoarded` is demanded of the witness, but in `basin-hoard` once for all reaches |
| The simulator's stricter judge | Yes, too lenient | It kept one excuse too many: see the next row |
| A radio's queue counted as the network's delay | **The judge was wrong.** While a lying witness flooded one station, it owed none of 8 epochs | Mended: it owes all 8 (`a_full_radio_puts_nobody_out`). 232 runs on field links then had no breach, in 1,283 epochs owed on time |
| The simulator missed the removal of C4's lock | The liars were too weak, and not the judge | Mended: [a hoarding witness now attacks it](removed-safeguards.md#the-second-design) |
| Simulated witnesses have 1 Gbit/s | Yes. The design's links give them that | Yes, and no limit moved |
| Bulk packets are sent again only when lost | Yes. QUIC sends no copy of what it has not sent yet | Yes |
| Starved witnesses pay only for posts | The port was, in charging 15 ms for an unsigned offer | Yes. In the first design's test witnesses paid nothing, and stations pay as they did |
| `k4_a_key_that_comes_late_…` | **No.** The right column owes an epoch whose stations are in reach from 2 s after the tick, and these had the key at 0.8 s | **No.** It expects that epoch to be lost. The old form, `on_time_after_a_late_key(800) == [true, true]`, fails: K4's wait was made for a hole among stations, and applies with witnesses too |
| `c3_a_silent_witness_…` | The fault, planted at every node, made them all pass the news round | Yes. At one station it is harder to find |
| `c2_equivocators_…` | Its counter was: under a lying leader the liars do not move it | It was not, since one level satisfied the new counter. It now demands that the liars decide two levels in one epoch, and passes |
| `r1_a_swap_takes_fifteen_seconds_…`, `k4_a_plan_that_fails_…` | Yes. One counted only the records that were seen, and the other could doom an earlier plan | Yes, with the same limits |
| The fuzz test's workload | No | It was not: 12 scripts for `reach`, 50 for the links, and none for `siege`. Each has 100 again, and passes |
| The 19 attacks of the reviews, rewritten | They were only untidy | Yes. Most have 5 stations for 30, and each still fails when its safeguard is taken out |
| The bound in `b2_a_flood_of_short_questions_…` | 3.1 MB was too loose, and 0.64 MB forgot the ration's first burst | It is tight on the ration: 1.09 MB were sent of 1.27. **The first design's 600 messages are not met** among stations, where 1,501 were sent. That test had witnesses, and with them no liar can ask a station |
| A dead peer on a LAN: 1,500 bytes, then 400 an epoch | No. The design does not force more | **No.** A witness spends 1,371 bytes at first, and has that limit again. A station spends 1,523, and both then spend 456 to 494 an epoch. Those two limits are still not enforced Since mended: a dialler knocks every 500 ms, not 400, and both limits are tested again |
| The outside check expects `retire` to refuse among silent liars | Yes, by the contract | Stricter: it demands the refusal, and success with `--without` |
| The outside check skips what was asked before `first_epoch` | For `/healthz` and the roster, yes | It skipped more than those. Judged again, as answers of a server that is out, all 4,034 such answers pass |

### A second check, up to `0ecfc54`

Again by somebody who had written none of the changes. A name in brackets is a safeguard, without which the test was seen to fail.

| Change | Was the old form wrong? | Is the new one as strict? |
|---|---|---|
| `s3_liars_cannot_make_the_one_honest_coordinator_…` tries up to 8 seeds | Yes. It took for granted that one seed spends every liar, which is luck | Yes. The old seed still runs first, every run must be on time, and only the attack's bite is tried again: one seed in four missed. Signers give up to 13 shares of their 64, so it notices an allowance of 10 (`s3-allowance`), and none of 14 |
| The gauges in `k7_weights_follow_a_station_…` | A2 changed on purpose: the expectation alone now beats gauges that far off | Yes. It demands the same three levels (`k7-weights`) |
| `a6_b3_the_leader_shows_…` | A6 changed on purpose, to 4Δ | Yes, to the millisecond |
| `a8_late_chains_…` wants 20Δ, not 21Δ | A8 changed on purpose, by 1½Δ | Yes. It still demands the last round |
| `found_in_secret` posts its keys later | K4's slack would put the first epoch beyond the attack | Yes (`c2-lock-of-the-next-slot`, `c2-lock-of-a-founding`, `k4-founding-known-early`) |
| `k4_a_founding_that_is_kept_back_…` | **No.** A lying witness does cost a new reach its first epochs | **No.** The claim was narrowed and the system not mended: up to four epochs may be missed. It asked one station, and now asks every honest one |
| `a3_a_lying_leader_moves_no_reading_…` | It recorded a weakness, since mended | It had stopped demanding a miss under an honest leader, and does so again |
| `k2_a_second_plea_waits`, unchanged | The new rest of 10 s hid a member's own wait from it | It now waits 20 s for the third plea (`k2-pleas-double`). The rest and K4's slack have tests of their own |
| The bound in `b2_a_flood_of_short_questions_…` | It had gone loose, at four times the ration | The total must be under 0.91 MB, and is 0.68. Only about 0.1 MB of that is answers, which are now held to 0.12 by themselves (`b2-small-ration`). Requests for what liars offer take 0.16, and no ration covers them |
| The limits for a dead peer on a LAN | No | Yes. The dialler was mended, and both limits hold for stations and witnesses |
| The judge and the radio's queue, the hoarder's false `missed`, the fuzz scripts | See above | Each is stricter. The scripts run on eight threads, with the same seeds |

The same check found two holes in the new rules, both mended: [a split second view](../agreement/the-honest-end.md), and [a complaint that an honest leader had not earned](../agreement/dying-leaders.md).

### A third check, up to `4062d79`

It covers what the first two had not seen, and what the second had changed itself. The verdicts are from reading: only the three restored tests were run.

| Change | Was the old form wrong? | Is the new one as strict? |
|---|---|---|
| Simulated radios have the stated uplink, if over ten stations have no witnesses | **No.** It found two readings signed, on the design's own links | **No.** They have 75 times the rate at 30 stations, and in both directions, though the claim names only the uplink. [The claim was narrowed](../speed/uplink-among-stations.md), and the system not mended. `--uplink-kbit-s 5000` is the old form |
| The hops in `a8_all_that_liars_can_make_…` take Δ/4 | Its first draft took Δ/2 and failed. The claim then gave the disk a part of that half | It tests the narrower claim. That leaves a path 37 ms, so no test shows the burst to be safe on a cellular path, at any rate |
| `a8_late_chains_…` wants 20Δ | A8 changed on purpose | Yes. The limit was ½Δ before the last round's end, and is now that end |
| `c5_round_0_is_sat_out_unless_…` | C5 was wrong, and the test held it to that | Stricter. The boundary is still to the millisecond, and now lasts all epoch, for `missed` too |
| `k6_a_station_that_was_emptied_…` runs 60 s longer first | K6 changed on purpose: nobody is in touch before a minute | Yes. Without that minute it could not fail |
| The test of a damaged span takes a permit, for a proof of `missed` | Those proofs left the saved state on purpose | Yes. In the archive a checksum covers the span |
| The tests of proofs held in memory | The cap that one demanded [lost proofs](../disks/missed-proofs.md) | Yes. The same runs nest, now across files and a restart |
| `no_page_can_be_dropped_…` | `audit` changed on purpose | Stricter. Its old demands stand under `--part` |
| `neither_a_crowd_nor_a_strangers_orders_…` | No | It was not: an order could wait behind the whole crowd. It must come first again, and does |
| The tests of hearsay | Sharings and confirmations are now proved | They were not: nothing offered a forged confirmation. `one_witness_can_neither_forge_a_confirmation_…` is back, and passes |
| `k6_each_absent_station_must_be_named_…` | No | It was not: its dead witness had come to life. It is dead again, and the test passes |
| The tests of `order` | The signer takes a receipt, on purpose | Stricter. Every refusal is kept, and a forged receipt is tried |
| The simulator's authority dates a roster as the real one does | R1 changed on purpose | Stricter. A witness's removal may come a tick sooner, and no other date moves |
| The benchmarks in `checker/` | No judge or scenario changed | Stricter: one that attaches to a starting basin counts its first epochs |
| `b2_a_flood_…`, `a3_a_lying_leader_…`, `k2_a_second_plea_waits` | See the second check | Each demands all that it did just before, and more |
| The safeguard `s3-allowance` cuts the allowance to 10, for 14 | The test did not notice 14 | **No.** The fault was made cruder, and the attack no stronger. It shows that an allowance can be too small, and not that 64 is needed |

Two answers were held against the contract. `audit` may refuse more than it must. But if a reach loses its quorum between a page's last reading and that page's signature,
`export` and `audit` both fail a true history until the outage ends.

### The audit of `ordeal-mixed`

**The audit is wrong, and it is unchanged,** because any true one would demand less. So the scenario goes on failing.

It is as it was at `36ff729`, lying witness included, and the first design [failed the same audit](../first-design/first-design-testing.md#the-same-plan-on-one-machine) in the same 25 s, in both runs on record. Lying stations led then.

The liars' gauges read a metre high. With two honest stations dead, an honest leader so finds no sound level, and the epoch is missed. But missed epochs pass the lead on. The lying witness
then signs 14 reports that are just the tolerance from the 14 honest ones, and proposes that level: `a3_a_lying_leader_moves_no_reading…`, as it is called since [the system was mended](../agreement/the-honest-end.md) and the audit left as it was.
The run's own records are gone, so it is inferred that its three readings came about like this. They were consecutive, and no other attack of these liars comes so near.

No rule that keeps the promises can refuse that proposal. Had the 28 reports all been honest, the left column would owe a reading:
`two_honest_camps_the_tolerance_apart_are_owed_a_reading_while_two_stations_are_dead`. Whichever camp that reading falls in might be the liars.

Weights and nearness are a leader's to use, and this leader lies. Stations could enforce them, and that would stop these liars for those 25 s, since a page has scored their gauges by then.
It would not stop liars whose gauges are true, nor these before the first page, nor on the ordeal's slowed links, where two honest reports beside 14 lies leave no honest level sound.
And the river moves up to 200 mm an epoch, so the last reading is itself a good lie.

**A liar that sometimes failed to attack.** `liars-worst` failed in two runs of seven, because no attempt was spoiled. Its lying witness tossed a coin each epoch for an ambush, which
keeps it the lead, and while it leads its fellows have no attempt to spoil. That is by reading. The scenario is unchanged. The witness ambushes as often as before, but never three times running.
It has its old coin back since [bug 57](../bugs/testing/bug-57-eased-tests.md).
