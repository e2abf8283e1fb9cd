# Bug 9: a reach without witnesses signs two readings

**Found by** the reviews of the last release.

**How it showed.** With `--witnesses 0`, a partition and two liars got two readings signed, two keys made, or a signed epoch called missed.
On radios, 14 liars needed no partition ([uplink-among-stations](../../speed/uplink-among-stations.md)). An epoch left open during swaps stayed `unknown` for good.

**Cause.** Stations alone cannot both outlast 14 silent liars and stay unique in a partition (Blum, Katz and Loss, 2019). Fourteen liars and two honest
stations that are cut off look, from inside, like 16 honest stations and 14 dead ones. Whatever signs in the second case signs in the first, once on each side.
A quorum of 23 is unique, but 8 liars stop it, it cannot swap out its dead, and it keeps bug 7.

**Fix.** The mode is gone. `basin init` refuses it, and a station, witness or relay refuses such a charter, each with the reason and before it touches a file.
The stations' own agreement is whole. The waits of C2 and C4 stay too: they were made for this mode, but also guard a reach in which too many witnesses lie.
6cf2866 is the last commit that has the mode in a landed state.

**Tests.** `init_refuses_a_reach_without_witnesses_and_writes_nothing` and `a_node_refuses_a_charter_without_witnesses_and_touches_no_file` (`crates/basin/tests/cli/bad_input.rs`), and `r1_no_change_gives_a_bad_roster`.

**Cost.** Whoever trusts no server has no mode of their own. They can run four witnesses on the sites of four stations. A reach that has no witnesses cannot gain one, so it must be founded anew, under a new key.

## Tests that went with the mode

| Deleted | Why |
|---|---|
| `among_stations.rs` (6), `among_stations_an_open_epoch_outlives_its_stations`, `c3_the_storms_that_once_left_an_epoch_unknown_for_good_leave_none` | They showed this bug |
| `attacks/bursts.rs` (2), `init_says_what_uplink_a_reach_without_witnesses_needs` | The mode's uplink. The safeguard `b2-answers-wait` has a test of its own now |
| `a8_among_stations_it_begins_just_after_the_last_decide…`, and the safeguards `a8-after-the-last-decide`, `c1-no-missed-among-stations` and `s1-precommits-stay-its-own` | Rules of the mode alone. The last kept a station's precommits from the witness in its own process |
| `b2_no_witness_can_address_the_stations_through_another`, and `b2-no-relayed-proposals` | The message that it sent no longer exists |
| `k5_so_it_does_without_witnesses`, `r1_k4_nor_does_any_without_witnesses`, `k4_a_swap_among_fourteen_bad_dealers_is_in_time_without_witnesses`, two of `s2_without_witnesses_…`, and the witnessless case of each loop over both kinds | Each has a twin with witnesses |
| Six rows of `checker/tests/test_promises.py` | The judge's conditions for the mode |

| Moved | To |
|---|---|
| The protocol's attacks `c2_…` (4), `b3_liars_cannot_keep_a_record…`, `s1_bare_precommits…`, `k4_a_founding_that_is_learned_late…` | Three witnesses of which one lies, so that the liar and either honest one are a quorum, as before |
| `a4_early_headers_give_no_second_certificate`, `a8_an_early_chain…`, `c4_a_fat_proposal…`, `a11_two_leaders_in_one_epoch…`, `a11_stations_that_start_a_roster_in_distant_terms…`, `r2_an_outgoing_and_an_incoming_station…`, three of `regressions.rs`, two of `s2_the_worst_epoch…`, the small reaches of `c3_silent_liars…`, `c5_an_empty_disk…`, `k2_founders_who_are_all_there…` and `k7_a_flash_flood…` | Four witnesses |
| `a8_late_chains…`, the relay's `one_honest_source…`, the transport's `the_slowest_agreement…` | Sixteen witnesses, the most that a reach has |
| `b2_a_flood_of_short_questions…`, and the scenarios `no-witnesses-*`, `long-storm-no-witnesses`, `share-lost-no-witnesses` and `ordeal-no-witnesses` | Seven witnesses |
| The controls `…the_same_split_gives_two_readings` and `control-two-readings` | Two lying witnesses |
| `stations_sign_without_relays_or_the_tolerance_rule` | One witness |
| The simulator's tests of itself, `world.rs` | Stations that are made to listen. `repairs_make_up_for_lost_packets` allowed no late message in 600, which a third of all seeds fail. It now allows under 20 in 12,000 |

The simulator draws four witnesses for the seeds that had none, so every other seed is as it was. The fuzzers have one stage for two.
