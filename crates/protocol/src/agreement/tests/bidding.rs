//! What a witness bids, which bids it accepts, and what it chooses.

use super::*;

#[test]
fn a3_a_witness_bids_on_every_awaited_view_or_half_delta_after_a_quorum() {
    let own_bid = |viewers: Seat, awaited| {
        let mut rig = Rig::awaiting(0..0);
        rig.awaited.witnesses = Seats::all(awaited);
        rig.hear(reports(1..8));
        (1..viewers).for_each(|seat| rig.receive(seat, view(seat, reports(0..5))).unwrap());
        rig.run_to(1000).own_bid(1)
    };
    // Its own view alone would give 140.
    assert_eq!([own_bid(4, 4), own_bid(3, 3)], [Some((0, 130)); 2]);
    assert_eq!([own_bid(3, 4), own_bid(2, 2)], [Some((HOP_MS, 130)), None]);
}

#[test]
fn a3_of_two_reports_the_one_in_the_first_seats_view_counts_whichever_came_first() {
    let mut rig = Rig::awaiting(0..8);
    for (seat, lie_mm) in [(3, 0), (2, 0), (1, 300)] {
        let reports = [reports(0..4), vec![report_of(4, lie_mm)]].concat();
        rig.receive(seat, view(seat, reports)).unwrap();
    }
    assert_eq!(rig.run_to(1000).own_bid(1), Some((HOP_MS, 120)));
    assert_eq!(rig.choosing.gathering.reports().convicted(), Seats::from_iter([4]));
}

#[test]
fn a3_views_that_give_no_level_are_added_to_as_reports_come() {
    let mut rig = Rig::awaiting(0..8);
    let camps = [reports(0..3), vec![report_of(6, 5000), report_of(7, 5000)]].concat();
    (1..4).for_each(|seat| rig.receive(seat, view(seat, camps.clone())).unwrap());
    assert_eq!(rig.run_to(3000).own_bid(1), None);
    assert_eq!(rig.hear(reports([3])).own_bid(1), Some((3000, 120)));
}

#[test]
fn a3_a_witness_that_holds_a_quorums_bids_makes_none_in_that_turn() {
    let mut rig = Rig::awaiting(0..0);
    (1..4).for_each(|seat| rig.offer(bid(1, 140, &[seat])).unwrap());
    (1..4).for_each(|seat| rig.receive(seat, view(seat, reports(0..8))).unwrap());
    assert_eq!(rig.run_to(1000).own_bid(1), None);
}

#[test]
fn a3_a_bid_needs_a_quorum_of_genuine_views_all_their_reports_and_a_sound_level() {
    let verdict = |spoil: fn(&mut SignedBid)| {
        let mut bid = bid(1, 130, &[1]);
        spoil(&mut bid);
        Rig::awaiting(0..0).offer(bid)
    };
    assert_eq!(verdict(|_| ()), Ok(()));
    assert_eq!(verdict(|it| *it = bid(1, 141, &[1])), Err(Offence::Unsound));
    assert_eq!(verdict(|it| it.reports.others.truncate(7)), Err(Offence::Unsound));
    assert_eq!(verdict(|it| it.views.truncate(2)), Err(Offence::Signers));
    assert_eq!(verdict(|it| it.views[1] = it.views[0]), Err(Offence::Signers));
    assert_eq!(verdict(|it| it.views[1].authors = Seats::all(5)), Err(Offence::Forged));
    assert_eq!(verdict(|it| it.reports.others[7].1.level_mm += 1), Err(Offence::Forged));
    assert_eq!(verdict(|it| it.reports.others.push(report_of(0, 130))), Err(Offence::Malformed));
    assert_eq!(verdict(|it| it.bid.level_mm += 1), Err(Offence::Forged));
    let without_its_author = |it: &mut SignedBid| {
        *it = bid(1, 130, &[1, 3]);
        it.signatures.0.remove(&1);
    };
    assert_eq!(verdict(without_its_author), Err(Offence::Malformed));
}

#[test]
fn a4_two_levels_of_an_author_are_relayed_once_to_whoever_has_not_signed_and_a_third_never() {
    let mut rig = Rig::awaiting(0..0);
    for (level_mm, signers) in [(130, &[1][..]), (130, &[1, 2]), (131, &[1, 2]), (132, &[1])] {
        rig.offer(bid(1, level_mm, signers)).unwrap();
    }
    let relayed = rig.bids().map(|(_, to, it)| (to, it.bid.level_mm, it.signatures.0.len()));
    assert_eq!(Vec::from_iter(relayed), [(2, 130, 2), (3, 130, 2), (3, 131, 3)]);
    // From now on no bid is kept back.
    rig.offer(bid(1, 130, &[2])).unwrap();
    assert_eq!(Vec::from_iter(rig.bids().skip(3).map(|(_, to, _)| to)), [1, 3]);
}

#[test]
fn a4_a_bid_needs_a_signature_for_each_delta_of_the_turn() {
    let is_accepted = |late_ms, signers: &[Seat]| {
        let mut rig = Rig::awaiting(0..0);
        rig.run_to(500);
        (1..4).for_each(|seat| rig.offer(bid(1, 130 + i32::from(seat / 3), &[seat])).unwrap());
        rig.run_to(500 + late_ms).offer(bid(1, 130, signers)).unwrap();
        rig.choice_mm().is_some()
    };
    assert!(is_accepted(DELTA_MS, &[3]) && !is_accepted(DELTA_MS + 1, &[3]));
    assert!(is_accepted(2 * DELTA_MS - 1, &[3, 1]) && !is_accepted(2 * DELTA_MS + 1, &[3, 1, 2]));
}

#[test]
fn a4_the_next_bid_is_the_lower_median_of_the_authors_with_one_bid() {
    let next = |bids: &[(Seat, i32)]| {
        let mut rig = Rig::awaiting(0..0);
        bids.iter().for_each(|(seat, level_mm)| rig.offer(bid(1, *level_mm, &[*seat])).unwrap());
        (rig.choice_mm(), rig.run_to(1000).own_bid(2))
    };
    let at_the_end = |level_mm| Some((2 * DELTA_MS, level_mm));
    assert_eq!(next(&[(1, 130), (2, 130)]), (None, None));
    assert_eq!(next(&[(1, 140), (2, 130), (3, 135)]), (None, at_the_end(135)));
    assert_eq!(next(&[(1, 133), (2, 135), (3, 139), (3, 140)]), (None, at_the_end(133)));
    assert_eq!(next(&[(1, 133), (2, 133), (3, 133), (3, 140)]), (Some(133), at_the_end(133)));
    assert_eq!(next(&[(1, 133), (2, 133), (3, 133)]), (Some(133), Some((6 * DELTA_MS, 133))));
}

#[test]
fn a4_equal_first_bids_have_no_grace_once_another_witness_may_lack_a_choice() {
    for other in [bid(1, 140, &[3]), bid(2, 133, &[3])] {
        let mut rig = Rig::awaiting(0..0);
        (1..4).for_each(|seat| rig.offer(bid(1, 133, &[seat])).unwrap());
        rig.run_to(DELTA_MS + 1).offer(other).unwrap();
        assert_eq!(rig.run_to(1000).own_bid(2), Some((2 * DELTA_MS, 133)));
    }
}

#[test]
fn a4_a_liar_cannot_have_bids_of_endless_turns_kept() {
    let mut rig = Rig::awaiting(0..0);
    (0..=u8::MAX).for_each(|turn| rig.offer(bid(turn, 130, &[3])).unwrap());
    assert_eq!(rig.bids().filter(|(_, to, _)| *to == 1).count(), 32);
}

#[test]
fn b3_a_bid_carries_only_the_signatures_of_reports_that_its_receiver_has_not_shown() {
    let mut rig = Rig::awaiting(0..0);
    (1..4).for_each(|seat| rig.receive(seat, view(seat, reports(0..5 + seat))).unwrap());
    let carried = rig.bids().map(|(.., it)| (it.reports.known.len(), it.reports.others.len()));
    assert_eq!(Vec::from_iter(carried), [(6, 2), (7, 1), (8, 0)]);
}

#[test]
fn a3_after_the_last_call_the_wait_for_the_last_view_counts_from_the_closing() {
    let (mut rig, last_call_ms) = (Rig::awaiting(0..8), instance().last_call_ms() - TICK_MS);
    rig.hear(reports(0..5)).run_to(last_call_ms + HOP_MS - 1);
    (1..3).for_each(|seat| rig.receive(seat, view(seat, reports(0..5))).unwrap());
    assert_eq!(rig.run_to(last_call_ms + DELTA_MS).own_bid(1), Some((last_call_ms + HOP_MS, 120)));
}

#[test]
fn a4_equal_bids_are_relayed_only_once_another_level_turns_up_or_after_two_deltas() {
    let relayed_ms = |other_ms: Option<u64>| {
        let mut rig = Rig::awaiting(0..0);
        (1..4).for_each(|seat| rig.receive(seat, view(seat, reports(0..8))).unwrap());
        let (_, level_mm) = rig.own_bid(1).unwrap();
        (1..3).for_each(|seat| rig.offer(bid(1, level_mm, &[seat])).unwrap());
        if let Some(at_ms) = other_ms {
            rig.run_to(at_ms).offer(bid(1, 135, &[3])).unwrap();
        }
        rig.run_to(1000).bids().find(|(.., it)| it.bid.author == 1).map(|(at_ms, ..)| at_ms)
    };
    // The last of these is too late to be accepted.
    let others_ms = [None, Some(10), Some(DELTA_MS + 1)];
    assert_eq!(others_ms.map(relayed_ms), [2 * DELTA_MS, 10, DELTA_MS + 1].map(Some));
}
