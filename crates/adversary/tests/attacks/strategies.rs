//! Each strategy carries out its attacks, and the promises hold all the same.

use std::collections::BTreeSet;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Link, NodeId, Plan, Role, World};
use basin_protocol::agreement::Step;
use basin_protocol::wire::{Message, ToWitness};

use crate::script::*;

#[test]
fn the_command_line_knows_every_strategy() {
    assert_eq!(Strategy::ALL.map(Strategy::name), basin_cluster::liars::STRATEGIES);
}

/// Sums up attacks over several reaches, because some depend on the epoch.
#[track_caller]
fn assert_carried_out(strategy: Strategy, attacks: &[&str]) {
    let mut missing = attacks.to_vec();
    for seed in 0..12 {
        let (mut world, _) = infested(Plan::of(SMALL, 4).seed(seed), strategy, 1);
        let epochs = world.epoch()..world.run_epochs(4).end;
        missing.retain(|attack| world.attacks(attack) == 0);
        assert_eq!(world.attacks("second_readings"), 0, "seed {seed}");
        assert_all_signed(&mut world, epochs);
        if seed >= 5 && missing.is_empty() {
            return;
        }
    }
    panic!("{strategy}  has not tried {missing:?}");
}

#[test]
fn silent_liars_help_with_the_key_and_then_send_nothing() {
    let (mut world, liars) = infested(Plan::of(SMALL, 4), Strategy::Silent, 1);
    let sent = |world: &World| liars.iter().map(|&id| world.node(id).traffic().messages).sum();
    let before: u64 = sent(&world);
    let epochs = world.run_epochs(4);
    assert!(before > 0 && sent(&world) == before);
    assert!(world.attacks("messages_withheld") > 0);
    assert_all_signed(&mut world, epochs);
}

#[test]
fn a4_c2_equivocators_sign_anything_and_get_no_second_reading() {
    let attacks = [
        "reports_equivocated",
        "views_equivocated",
        "double_bids",
        "false_echoes",
        "prevotes_forged",
        "double_proposals",
        "double_prevotes",
        "permits_hidden",
        "signatures_minted",
        "stale_records",
        "proposals_forged",
        "precommits_hidden",
    ];
    assert_carried_out(Strategy::Equivocate, &attacks);
}

#[test]
fn a2_a4_a8_late_reveals_come_at_the_end_of_every_wait() {
    let attacks = [
        "views_equivocated",
        "reports_revealed_late",
        "last_moment_proposals",
        "last_round_reveals",
    ];
    assert_carried_out(Strategy::LateReveal, &attacks);
}

#[test]
fn a1_a8_hushers_use_the_promises_of_stations_and_make_false_ones() {
    let attacks =
        ["promises_forestalled", "signatures_minted", "false_promises", "needless_questions"];
    assert_carried_out(Strategy::Hush, &attacks);
}

#[test]
fn a3_a8_bad_leaders_try_every_abuse() {
    let attacks = [
        "proposals_withheld",
        "honest_reports_omitted",
        "levels_misstated",
        "proposals_thinned",
        "bids_withheld",
        "extreme_bids",
        "prevotes_asked_late",
        "double_bids",
        "double_proposals",
        "false_echoes",
        "stale_records",
    ];
    assert_carried_out(Strategy::BadLeader, &attacks);
}

#[test]
fn selective_liars_cost_no_epoch() {
    let attacks = ["messages_sent_selectively"];
    assert_carried_out(Strategy::Selective, &attacks);
}

#[test]
fn patient_liars_force_the_wait_in_every_epoch_and_cost_none() {
    let (mut world, _) = infested(Plan::of(30, 4).link(Link::CELLULAR), Strategy::Patient, 0);
    let epochs = world.run_epochs(6);
    for epoch in epochs.clone() {
        assert!(world.latency_ms(epoch) > Some(1875), "{:?}", world.latency_ms(epoch));
    }
    assert!(world.attacks("reports_delayed") >= 6 * 13 && world.attacks("attempts_spoiled") > 0);
    assert_on_time(&mut world, epochs);
}

#[test]
fn k3_k6_bad_dealers_try_every_cheat_at_the_founding_and_no_honest_dealer_is_barred() {
    let (mut world, liars) = infested(Plan::of(12, 4), Strategy::BadDealer, 1);
    let epochs = world.epoch()..world.run_epochs(2).end;
    let of_dealers = ["bad_pieces", "second_dealings", "false_accusations", "short_polynomials"];
    let others = ["false_confirmations", "false_erasures", "posts_withheld", "stale_records"];
    for attack in [of_dealers, others].concat() {
        assert!(world.attacks(attack) > 0, "{attack}");
    }
    let barred = &world.log().expect("there is a key").barred;
    let is_a_liar = |key| world.id_of(key).is_some_and(|id| liars.contains(&id));
    assert!(!barred.is_empty() && barred.iter().all(is_a_liar), "{barred:?}");
    assert!(world.honest(Role::Station).into_iter().all(|id| world.holds_share(id)));
    assert_all_signed(&mut world, epochs);
}

#[test]
fn a4_late_bids_drag_sixteen_witnesses_to_their_last_round() {
    let (mut world, _) = infested(Plan::of(30, 16), Strategy::LateReveal, 5);
    world.run_epochs(0);
    let tap = Tap::on(&mut world);
    let is_slow = |world: &World| world.latency_ms(world.epoch()) > Some(12 * world.plan.delta_ms);
    assert!(world.run_until(4 * world.plan.period_ms, is_slow));
    let lengths: BTreeSet<_> = tap.find(|sent| match &sent.message {
        Message::ToWitness(ToWitness::Choosing { step: Step::Bid(bid), .. })
            if world.node(sent.from).honest =>
        {
            Some(bid.signatures.0.len())
        }
        _ => None,
    });
    assert!(lengths.is_superset(&BTreeSet::from_iter(1..=6)), "{lengths:?}");
    assert!(world.attacks("late_bids") > 0);
    let epochs = world.first_epoch().expect("there is a key")..world.epoch() + 1;
    assert_on_time(&mut world, epochs);
    assert_eq!(world.breaches(), []);
}

/// The gang is a quorum of the witnesses, or one short of it. With three only the stations' own checks
/// stand in its way.
fn assert_one_reading_within(lying_witnesses: usize, error_mm: i32) {
    for strategy in [Strategy::Equivocate, Strategy::LateReveal, Strategy::BadLeader] {
        let mut world = World::new(Plan::of(30, 4).link(Link::between_ms(1, 70)));
        let liars = front(&world, lying_witnesses);
        liars.iter().for_each(|&id| world.shift_gauge(id, 400));
        world.form_gang(&liars, strategy);
        found(&mut world);
        let epochs = world.run_epochs(8);
        let mut signed = 0;
        for epoch in epochs {
            let (low, high) = world.history.epochs[&epoch].honest_range_mm().expect("all report");
            let levels = Vec::from_iter(world.readings(epoch).into_keys());
            assert!(levels.len() <= 1, "{strategy}: {levels:?}");
            assert!(
                levels.iter().all(|it| (low - error_mm..=high + error_mm).contains(it)),
                "{strategy}: {levels:?}"
            );
            signed += levels.len();
        }
        assert!(signed > 0 || strategy == Strategy::BadLeader, "{strategy} has minted nothing");
        assert!(lying_witnesses < 3 || world.attacks("proposals_forged") >= 6, "{strategy}");
        assert_eq!(world.breaches(), []);
    }
}

#[test]
fn a3_a7_two_lying_witnesses_and_fourteen_stations_get_one_reading_exactly_in_range() {
    assert_one_reading_within(2, 0);
}

#[test]
fn a6_a7_three_lying_witnesses_and_fourteen_stations_get_one_reading_within_the_tolerance() {
    assert_one_reading_within(3, 500);
}

/// The most levels that are signed for one epoch while the honest are split in two, and the gang
/// reaches both sides.
fn most_readings_in_a_split(lying_witnesses: usize, seed: u64) -> usize {
    let mut world = World::new(Plan::of(SMALL, 4).seed(seed));
    world.form_gang(&front(&world, lying_witnesses), Strategy::Equivocate);
    found(&mut world);
    let (stations, witnesses) = (world.honest(Role::Station), world.honest(Role::Witness));
    let (stations, witnesses) = (stations.split_at(2), witnesses.split_at(1));
    world.partition(&[stations.0, witnesses.0].concat(), &[stations.1, witnesses.1].concat());
    let epochs = world.run_epochs(3);
    assert!(world.attacks("double_bids") > 0);
    assert_eq!(world.breaches(), []);
    epochs.map(|epoch| world.readings(epoch).len()).max().unwrap_or(0)
}

/// The first shows that the attack is real: two honest witnesses do not withstand it.
#[test]
fn c1_in_a_partition_it_is_three_honest_witnesses_that_stop_a_second_reading() {
    for seed in 0..3 {
        assert_eq!(most_readings_in_a_split(2, seed), 2);
        assert_eq!(most_readings_in_a_split(1, seed), 1);
    }
}

#[test]
fn mixed_liars_all_draw_the_same_and_in_time_draw_everything() {
    let (mut world, _) = infested(Plan::of(SMALL, 4), Strategy::Mixed, 1);
    let epochs = world.run_epochs(50);
    let drawn =
        |part| epochs.clone().any(|at| Strategy::Mixed.in_epoch(&world.charter, at) == part);
    assert!(Strategy::Mixed.parts().into_iter().all(drawn));
    for attack in ["messages_withheld", "reports_equivocated", "attempts_spoiled", "garbage_sent"] {
        assert!(world.attacks(attack) > 0, "{attack}");
    }
    assert_all_signed(&mut world, epochs);
}

#[test]
fn b2_a_flood_is_felt_and_costs_no_epoch() {
    let (mut world, liars) = infested(Plan::of(SMALL, 4), Strategy::Flood, 1);
    let epochs = world.run_epochs(8);
    let crude = ["garbage", "replays", "oversized", "share_requests", "forgeries"];
    let polite = ["history_requests", "greetings", "echoes", "offers", "post_requests"];
    for attack in crude.iter().chain(&polite) {
        assert!(world.attacks(&format!("{attack}_sent")) > 0, "{attack}");
    }
    assert!(world.attacks("shares_wasted") > 0);
    assert!(liars.iter().map(|&id| blamed(&world, id)).sum::<u64>() > 500);
    assert_eq!(blamed(&world, liars[1]), 0, "it sends only what is well formed");
    assert_all_signed(&mut world, epochs);
}

/// Seven witnesses share a station's ration, so each gives the least that any does.
#[test]
fn b2_a_flood_of_short_questions_does_not_fill_the_leaders_uplink() {
    let mut world = World::new(Plan::of(SMALL, 7).link(Link::CELLULAR));
    let in_line: Vec<NodeId> = world.founding_witnesses();
    world.form_gang(&[0, 1, 2], Strategy::Flood);
    assert!(world.run_until_signing());
    world.run_epochs(0);
    world.forget_traffic();
    let leader = in_line[0];
    let answers = world.tap(move |letter, message| {
        let is_answer = matches!(
            message,
            Message::Welcome(_)
                | Message::History(basin_protocol::history::Message::Answer(_))
                | Message::Log(basin_protocol::log::Message::Post(_))
        );
        (letter.from == leader && is_answer).then(|| letter.bytes.len() as u64)
    });
    let epochs = world.run_epochs(2);
    assert!(world.node(1).traffic().messages > 1500);
    // Three rations: each begins with the longest message, and gains 4 bytes a millisecond.
    let most_bytes =
        3 * (basin_protocol::machine::MAX_MESSAGE_BYTES as u64 + 4 * 2 * world.plan.period_ms);
    let sent_bytes = world.node(in_line[0]).traffic().bytes;

    assert!(sent_bytes < most_bytes, "the leader sent {sent_bytes} of {most_bytes}");
    // The beginnings were spent during the founding, so of that total the answers have only the gain.
    let (answered_bytes, gain_bytes) =
        (answers.take().iter().sum(), 3 * 4 * 2 * world.plan.period_ms);
    assert!((gain_bytes / 2..gain_bytes).contains(&answered_bytes), "answered {answered_bytes}");
    assert_all_signed(&mut world, epochs);
}

#[test]
fn every_strategy_fails_on_cellular_links_with_a_lying_witness() {
    for (strategy, seed) in Strategy::ALL.into_iter().zip(0..) {
        let plan = Plan::of(SMALL, 4).seed(seed).link(Link::CELLULAR);
        let (mut world, _) = infested(plan, strategy, 1);
        let epochs = world.epoch()..world.run_epochs(6).end;
        println!("{strategy}: {}", world.latencies(epochs.clone()));
        assert_all_signed(&mut world, epochs);
    }
}
