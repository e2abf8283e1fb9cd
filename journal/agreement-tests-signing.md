# Tests of signing that changed with the witnesses' agreement

| Test | Deleted or changed | Why | What holds the promise now |
|---|---|---|---|
| `regressions::a1_a_report_counts_though_its_station_names_another_roster` | Deleted | A report's message no longer names a roster | The message's type, and `a2_r3_reports_outlast_a_roster_that_comes_within_their_epoch` |
| `regressions::a11_a_station_outlives_a_failed_leader_in_the_last_term_of_all` | Deleted | There are no terms to overflow | The fuzzers, for hostile numbers in general |
| `regressions::s1_a_station_answers_no_call_for_a_second_permit_beyond_the_bound` | Changed | A station now echoes, and shows the caller why it refuses | It counts shares, one and then none, where it counted answers to invitations |
| `signing::a11_a_leader_that_dies_costs_one_second_view_and_no_epoch` | Replaced | There is no second view | `a8_a_coordinator_that_dies_at_any_moment_…`: eight moments of death, each epoch within 8Δ and the next eight within 5Δ |
| `signing::s2_the_worst_epoch_meets_its_deadline_…` (four) | Changed | The liars' counter `slow_agreements_forced` is gone | They must now have forced the whole wait and split the views. With every hop at Δ/2 it runs each witness's turn, and the epoch must take over 3,975 ms, not 3,000 |
| `signing::s3_liars_cannot_make_the_one_honest_coordinator_use_up_its_allowance` | Changed | Offers come with the reports, so liars in high seats were never picked | The coordinator starts with a strike against each honest station. The assertions are the same |
| `overload::c1_nothing_is_voted_on_for_an_epoch_before_the_first` | Changed | There are no decides | It injects reports, and watches the whole epoch |
| `overload::k2_pleading_liars_make_no_epoch_late_…` and `limit_pleading_liars_…` | Changed | An epoch costs less, so a thirtieth of a processor no longer shows the limit | None may be late on a thirtieth, where it was a twentieth. The limit shows on a fortieth |
| `stragglers::a9_…` (two) | Renamed to `a6_…` | The rule's number changed | Four epochs, not three, so that each witness goes first once |
| The rig of `signing/tests.rs` | Changed | Stations offer unasked | It also has a liar who hands its share in late |

**Judges.** The checker's `SPOILERS` gained the new strategy `patient`, which spoils attempts as the three already there do. No other strategy is judged differently.
`basin-sim measure` judged nothing, and now judges every epoch.
