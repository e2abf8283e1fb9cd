# Tests of the stations' side that changed with the agreement

No judge was changed for these. The simulator's driver was: it now wakes a node only once the messages that waited for its disk have left, as the daemon does.
Tests in which only a message's name changed are not listed.

| Test | Fate | Why | What holds the promise now |
|---|---|---|---|
| `r2_a_station_takes_no_part_under_a_roster_that_it_has_only_just_learned` | Replaced | A station waits Δ, and then takes part | `r2_a_station_echoes_only_once_it_has_known_the_proposals_roster_for_delta`, `a7_r3_a_roster_that_is_revealed_after_the_signing_gives_no_second_reading` |
| `a_station_hears_from_a_quorum_first_and_sits_out_the_epoch_that_it_started_in` | Changed | There is no voter to look for. Its checks of the report stand | `a6_a_station_that_restarts_echoes_its_saved_permit_and_waits_again` |
| `s1_a_station_signs_a_reading_only_with_its_permit_however_old`, `s1_k7_a_station_signs_nothing_that_is_missed_or_under_a_signed_page`, and the two tests of a copied memory | Changed | A nonce is now offered before the permit. So they drive a whole node, and look for a share | The same tests. The part on bare precommits is `s1_bare_precommits_of_an_earlier_data_format_…` |
| The four `…_decide_no_lie` of `clocks/held_stations.rs`, `t1_a_witness_that_takes_its_word_back_makes_no_station_deaf`, `t1_a_proof_that_only_liars_have_signed_is_passed_on_too` | Changed, the first four renamed | One honest witness no longer gives an exact level | The same scripts, with the lies sent to the honest witnesses too, and a fourth reach with two of those. Each honest view must have every honest report, or 29. `limit_three_lying_witnesses_move_a_reading_but_only_by_the_tolerance` shows what was given up |
| `t3_two_stations_whose_clocks_alone_are_borne_out_vote_for_no_lie` | Deleted | There is no first view | `t3_two_stations_whose_clocks_alone_are_borne_out_keep_no_other_out` |
| `t1_a_clock_that_was_ahead_for_a_moment_leaves_no_report_that_moves_a_later_reading` | Changed | One witness cannot propose | The liar shows the same reports to the witnesses |
| `t2_a_prevote_that_a_fast_clock_cast_long_ago_denies_no_reading` | Changed | A station that signs always holds the whole permit, so the liar cannot withhold that | The same test |
| `k4_a_key_that_comes_late_gives_no_two_levels` | Changed | It counted decides | It counts shares, and first shows that one level alone is signed |
| `limit_a_key_that_is_stalled_into_the_first_epoch_costs_that_one_alone` | Changed | A key that is 800 ms late now costs nothing | `k4_a_key_that_comes_late_costs_no_epoch_that_has_time_left` demands that. The limit is shown with a key that misses the deadline |
| `k7_weights_follow_a_station_through_restarts_and_end_with_its_swap` | Changed | Weights come from a page that has been over for 12 epochs | The same checks, 12 epochs later |
| `c5_a_witness_with_no_disk_and_a_slow_clock_cannot_be_talked_into_a_second_prevote` | Changed | Decides move no witness | It is sent reports and a quorum's bids |
| `a11_saved_up_proofs_of_terms_do_not_silence_the_objection`, `a11_saved_up_proofs_of_terms_do_not_split_the_stations`, `a11_stations_that_start_a_roster_in_distant_terms_still_sign` | Deleted | There are no terms | Nothing that is signed in one epoch counts in another |

The safeguards `k4-founding-known-early` and `t1-knew-in-time` went with their rules. `station-hears-first` now guards the report, and `r2-station-waits` the echo.
