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

## Faults, the judge, the founding and swaps

The files are in `crates/adversary/tests`. A test that kept its purpose and only gained its rule's number is not listed.

**Limits that changed with the design.** A willing swap may take 15 s and not 10, since a roster is dated two ticks ahead, and an obstructed one 30 s and not 60.
A founding with absent founders waits 45 s for them (K2), where it took under 30. A first reading may come in the fifteenth second, since `first_epoch` is two ticks ahead (K4).
Scores follow the epoch's signature, and no longer keep to the middle of the epoch.

| Old test | New form, or why it has no target |
|---|---|
| `excuses`: `a_permit_that_lying_witnesses_have_stranded_must_be_kept`, `any_other_epoch_of_lying_witnesses_must_be_settled_once_they_are_replaced` | The excuse is gone. Nothing but safety is promised among more lying witnesses than one: `judge`: `a_second_reading_is_found_unless_…`. That a permit is kept: `restarts`: `s4_a_reading_that_one_station_has_served_…` |
| `an_epoch_is_owed_on_time_as_soon_as_lying_witnesses_have_stamped_its_roster`, `lying_witnesses_that_have_stamped_do_not_excuse_…`, `a_late_successor_whose_share_a_station_lacks_is_no_excuse` | Witnesses do not stamp rosters. `judge`: `a_newcomers_first_start_excuses_no_epoch`; `late_rosters`: `r2_a_roster_that_comes_after_its_date_…`, `s5_a_roster_does_not_wait_for_its_shares` |
| `a_reach_whose_only_quorum_is_lost_with_a_disk_…`, `a_lost_disk_does_not_excuse_a_repair_that_was_overdue` | `judge`: `k5_a_lost_disk_excuses_the_key_only_if_the_parts_are_lost_too`, `a_missing_share_is_excused_only_by_…` |
| `a_witness_that_loses_its_disk_does_not_excuse_a_key_…` | The same, in `judge` |
| `an_epoch_hangs_only_while_a_silent_witness_decides_it`, `a_silent_witness_excuses_no_other_delay_…`, `a_witness_that_restarts_when_an_epoch_is_overdue_…`, `a_lying_witness_that_shows_its_stamp_is_not_silent` | No epoch may hang any more. `judge`: `c3_a_silent_witness_excuses_no_epoch_that_is_left_unknown` |
| `outages`: `a_fault_of_its_own_keeps_a_station_out_until_its_repair_is_overdue` | `judge`: `a_restart_keeps_a_station_out_for_two_more_epochs_…`, `a_missing_share_is_excused_only_by_…` |
| `a_fault_from_before_its_last_share_…`; the other four | `judge`: `a_fault_from_before_a_swap_…`; the same, in `judge` |
| `founding`: `longer_rounds_get_past_bad_dealers_where_messages_are_slow`, `founders_on_a_swamped_machine_…` | There are no paces. `k3_bad_dealers_do_not_stop_a_founding_…`, `k4_founders_on_swamped_machines_…`. The witnesses' own links are no longer slowed, since their rounds go by the clock |
| `a_confirmed_key_waits_for_slow_witnesses`, `the_first_epoch_is_signed_though_the_key_is_stalled_into_it` | `k2_founders_wait_for_slow_witnesses`, `k4_a_key_that_comes_late_costs_only_…`. It demands less: K4 now gives that epoch up |
| `overload`: `founders_who_must_wait_for_their_key_seldom_greet_each_other`, `a_founder_that_missed_the_key_learns_it_from_the_first_reports` | `…_do_not_greet_again`, `…_learns_it_within_an_epoch_of_coming_back` |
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
