//! When a witness passes reports on, and when it closes its view.

use super::*;
use crate::fixture::{PERIOD_MS, amend, member};
use crate::roster::Change;

const LAST_CALL_MS: u64 = PERIOD_MS * 3 / 8;

#[test]
fn a1_from_delta_a_witness_passes_on_what_each_other_has_not_shown_it() {
    let mut rig = Rig::awaiting(0..8);
    rig.hear(reports(0..2)).receive(1, Step::Reports(reports(0..3))).unwrap();
    rig.run_to(3 * DELTA_MS).hear(reports([2])).run_to(PERIOD_MS);
    let passed = |at_ms, to, authors| (at_ms, to, Step::Reports(reports(authors)));
    let expected = [(DELTA_MS, 0..2), (3 * DELTA_MS, 2..3)]
        .map(|(at_ms, authors)| [2, 3].map(|to| passed(at_ms, to, authors.clone())));
    assert_eq!(rig.sent, expected.concat());
}

/// The others would cite it without its signature, and the witness could not read their bids.
#[test]
fn a1_a_second_report_of_one_author_is_passed_on_but_not_a_third_that_is_not_kept() {
    let mut rig = Rig::awaiting(0..8);
    let three = [1, 2, 3].map(|level_mm| report_of(0, level_mm));
    rig.hear(three.to_vec()).run_to(DELTA_MS);
    assert_eq!(rig.sent[0].2, Step::Reports(three[..2].to_vec()));
}

#[test]
fn a1_a_forged_report_counts_for_nothing_and_costs_the_others_in_its_batch_no_time() {
    for forger in 0..7 {
        let (mut rig, mut list) = (Rig::awaiting(0..8), reports(0..7));
        list[usize::from(forger)].1.level_mm += 1;
        assert_eq!(rig.hear(list).closing(), None);
        assert_eq!(rig.choosing.gathering.take_forgers(), [station(forger).key()]);
        let (now, forged) = (rig.now(), report_of(0, 1).1);
        let next = rig.choosing.gathering.on_report(now, station(7).key(), forged);
        assert_eq!(next, Err(Offence::Forged), "liars waste one batch only");
        assert_eq!(rig.hear(reports([7])).closing(), Some((0, 7)));
    }
}

#[test]
fn a1_a5_no_report_waits_in_a_batch_once_another_witness_has_shown_any() {
    let mut rig = Rig::awaiting(0..8);
    rig.hear(reports(0..5)).offer(bid(1, 130, &[1])).unwrap();
    assert!(rig.choosing.gathering.hears_a_quorum());
}

#[test]
fn a2_reports_that_speak_for_themselves_close_at_once_and_a_quorum_at_delta() {
    let closing = |count| Rig::awaiting(0..0).hear(reports(0..count)).run_to(PERIOD_MS).closing();
    assert_eq!(
        [7, 6, 5, 4].map(closing),
        [Some((0, 7)), Some((DELTA_MS, 6)), Some((DELTA_MS, 5)), None]
    );
}

#[test]
fn a2_a_station_that_was_heard_lately_is_awaited_until_the_last_call() {
    let closing = [900, LAST_CALL_MS + 1].map(|late_ms| {
        let mut rig = Rig::awaiting(0..6);
        rig.hear(reports(0..5)).run_to(late_ms).hear(reports([5])).run_to(PERIOD_MS).closing()
    });
    assert_eq!(closing, [Some((900, 6)), Some((LAST_CALL_MS, 5))]);
}

#[test]
fn a2_a_late_report_draws_the_wait_out_unless_its_station_says_that_it_has_waited() {
    let closing = [None, Some(LAST_CALL_MS - HOP_MS), Some(LAST_CALL_MS + 7)].map(|word_ms| {
        let mut rig = Rig::awaiting(0..8);
        rig.hear(reports(0..4)).run_to(1000).hear(reports([4]));
        if let Some(word_ms) = word_ms {
            let now = rig.run_to(word_ms).now();
            rig.choosing.gathering.on_waited(now, station(4).key());
            rig.step(Choosing::advance);
        }
        rig.run_to(PERIOD_MS).closing().unwrap().0 - LAST_CALL_MS
    });
    assert_eq!(closing, [1000, 0, 7 + DELTA_MS]);
}

#[test]
fn a2_a_fast_clock_leaves_no_timely_report_out_and_does_not_cut_the_wait_short() {
    let closing = [0..0, 0..8].map(|awaited| {
        let mut rig = Rig { clock_ahead_ms: 2000, ..Rig::awaiting(awaited) };
        rig.hear(reports(0..5)).run_to(HOP_MS - 1).hear(reports([5])).run_to(1999).closing()
    });
    assert_eq!(closing, [Some((HOP_MS, 6)), Some((LAST_CALL_MS, 6))]);
}

#[test]
fn a2_a_witness_that_was_paused_reads_all_its_mail_before_it_closes() {
    let mut rig = Rig::awaiting(0..0);
    rig.hear(reports(0..4)).elapsed_ms = 1000;
    assert_eq!(rig.hear(reports(4..6)).run_to(1000).closing(), Some((1000, 6)));
}

#[test]
fn a2_t3_a_held_station_is_shown_the_proof_once_and_its_report_is_waited_for() {
    for clock_ahead_ms in [0, 2000] {
        let mut rig = Rig { clock_ahead_ms, ..Rig::awaiting(0..0) };
        let word = Ticked(EPOCH).sign(instance().roster.charter_scope, &station(7));
        rig.choosing.gathering.on_ticked(station(7).key(), word).unwrap();
        assert_eq!(rig.hear(reports(0..3)).choosing.gathering.free(TICK_MS), None);
        let gathering = &mut rig.hear(reports(3..5)).choosing.gathering;
        assert_eq!(gathering.free(TICK_MS - HOP_MS - 1), None);
        let (freed, begun) = gathering.free(TICK_MS).unwrap();
        assert_eq!((freed, begun.check(&instance())), (Seats::from_iter([7]), Ok(())));
        assert_eq!(gathering.free(TICK_MS), None);
        assert_eq!(rig.run_to(1000).closing(), Some((3 * HOP_MS, 5)));
    }
}

#[test]
fn a2_r3_reports_outlast_a_roster_that_comes_within_their_epoch() {
    let (mut rig, mut rosters) = (Rig::awaiting(0..0), rosters(8, 4));
    rig.hear(reports(0..6));
    let (outgoing, incoming) = (station(0).key(), member(station(8).key()));
    let roster = amend(&mut rosters, EPOCH, Change::SwapStation { outgoing, incoming });
    let gathering = rig.choosing.gathering.under(Instance::new(EPOCH, &rosters));
    let kept = gathering.reports().authors().keys(&roster.stations);
    assert_eq!(kept, Vec::from_iter((1..6).map(|seat| station(seat).key())));
    assert!(gathering.hears_a_quorum());
}

#[test]
fn a2_a_member_is_awaited_until_it_is_unheard_in_two_epochs_that_have_a_quorum() {
    let (mut attendance, roster) = (Attendance::default(), instance().roster);
    let awaited = [5, 4, 5, 6].map(|heard| {
        attendance.settle(
            &instance(),
            (Seats::all(heard), Seats::all(3)),
            &Default::default(),
            true,
        );
        let Awaited { stations, witnesses } = attendance.awaited(&roster);
        (stations.len(), witnesses.len())
    });
    assert_eq!(awaited, [(8, 4), (8, 4), (5, 3), (6, 3)]);
}

#[test]
fn c5_a_witness_that_may_not_vote_signs_no_view_and_no_bid() {
    let mut rig = Rig { may_sign: false, ..Rig::awaiting(0..0) };
    rig.hear(reports(0..8));
    for seat in 1..4 {
        rig.receive(seat, view(seat, reports(0..8))).unwrap();
        rig.offer(bid(1, 130, &[seat])).unwrap();
    }
    assert_eq!(rig.run_to(PERIOD_MS).sent, []);
}

/// Δ is 3% of the period, as by default. Among seven witnesses the slowest epoch ends 21½Δ after the last call.
#[test]
#[should_panic(expected = "it is late")]
fn known_issue_the_slowest_epoch_among_seven_witnesses_ends_by_its_deadline() {
    let mut rosters = rosters(30, 7);
    crate::fixture::amend(&mut rosters, 1, crate::roster::Change::DeltaMs(120));
    let instance = Instance::new(EPOCH, &rosters);
    assert!(instance.last_call_ms() + instance.hops_ms(43) < instance.deadline_ms(), "it is late");
}

#[test]
fn a1_after_the_proposal_reports_are_passed_on_in_batches_with_a_pause_that_doubles() {
    let mut rig = Rig::awaiting(0..0);
    rig.hear(reports(0..5)).run_to(500).choosing.gathering.on_proposal(TICK_MS + 500);
    for (seat, at_ms) in [(5, 500), (6, 550), (7, 650)] {
        rig.run_to(at_ms).hear(reports([seat]));
    }
    let passed = rig.run_to(2000).sent.iter().filter_map(|(at_ms, to, step)| match step {
        Step::Reports(list) if *to == 1 => Some((*at_ms, list.len())),
        _ => None,
    });
    assert_eq!(Vec::from_iter(passed), [(500 + DELTA_MS, 2), (650 + 2 * DELTA_MS, 1)]);
}

#[test]
fn a1_reports_that_follow_a_proposal_after_the_last_call_are_checked_and_passed_on_together() {
    let mut rig = Rig::awaiting(0..8);
    rig.hear(reports(0..5)).run_to(LAST_CALL_MS).sent.clear();
    rig.choosing.on_proposal(TICK_MS + LAST_CALL_MS);
    rig.hear(reports([5])).run_to(LAST_CALL_MS + HOP_MS);
    assert_eq!(rig.choosing.gathering.reports().authors().len(), 5);
    rig.hear(reports([6])).run_to(PERIOD_MS);
    let passed = |to| (LAST_CALL_MS + DELTA_MS, to, Step::Reports(reports(5..7)));
    assert_eq!(rig.sent, [1, 2, 3].map(passed));
}
