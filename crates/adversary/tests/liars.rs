//! Each strategy carries out its attack, and the promises hold all the same.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Fate, Link, NodeId, Plan, Role, World};
use basin_protocol::wire::{Message, Step};
use basin_reading::{Epoch, Outcome, Quorum, Roster, SignedRoster};

/// The smallest even reach in which liars alone have the median when two honest stations are out.
const SMALL: usize = 8;

/// The most liars that the reach bears, first in line to lead, with gauges a metre high.
fn infested(plan: Plan, strategy: Strategy, lying_witnesses: usize) -> (World, Vec<NodeId>) {
    let mut world = World::new(plan);
    let mut liars = world.leaders(0);
    liars.truncate(Quorum::of(world.plan.stations).max_faulty());
    liars.iter().for_each(|&id| world.shift_gauge(id, 1000));
    let witnesses = &world.ids(Role::Witness)[..lying_witnesses];
    world.form_gang(&[&liars, witnesses].concat(), strategy);
    assert!(world.run_until_signing(), "{strategy}: no first reading");
    (world, liars)
}

fn small(strategy: Strategy) -> (World, Vec<NodeId>) {
    infested(Plan::of(SMALL, 4), strategy, 0)
}

#[track_caller]
fn assert_all_signed(world: &mut World, epochs: Range<Epoch>) {
    assert_eq!(world.latencies(epochs.clone()).missed, 0, "{}", world.latencies(epochs));
    world.assert_promises_kept();
}

fn honest_sum(world: &World, metric: &str) -> u64 {
    world.honest(Role::Station).iter().map(|&id| world.node(id).metric(metric)).sum()
}

#[test]
fn the_command_line_knows_every_strategy() {
    assert_eq!(Strategy::ALL.map(Strategy::name), basin_cluster::liars::STATION_STRATEGIES);
}

#[test]
fn silent_liars_help_with_the_key_and_then_send_nothing() {
    let (mut world, liars) = small(Strategy::Silent);
    let sent = |world: &World| liars.iter().map(|&id| world.node(id).traffic().messages).sum();
    let before: u64 = sent(&world);
    let epochs = world.run_epochs(4);
    assert!(before > 0 && sent(&world) == before);
    assert!(world.attacks("messages_withheld") > 0);
    assert_all_signed(&mut world, epochs);
}

#[test]
fn fourteen_stallers_spoil_fourteen_attempts_of_one_honest_coordinator() {
    let mut world = World::new(Plan::of(30, 4).link(Link::between_ms(20, 20)));
    let leader = world.leaders(0)[0];
    // Coordinators choose among equals by seat.
    let liars: Vec<NodeId> = (0..30).filter(|id| *id != leader).take(14).collect();
    liars.iter().for_each(|&id| world.set_link(id, leader, Link::LOCAL));
    world.form_gang(&liars, Strategy::StallSigning);
    assert!(world.run_until_signing());
    assert!(world.attacks("attempts_spoiled") >= 14, "{}", world.attacks("attempts_spoiled"));
    let first = world.epoch();
    let epochs = first..world.run_epochs(1).end;
    assert_all_signed(&mut world, epochs);
}

#[test]
fn late_reveals_drag_the_slow_agreement_of_thirty_to_its_last_round() {
    let (mut world, _) = infested(Plan::of(30, 4), Strategy::LateReveal, 0);
    let longest_chain = Rc::new(Cell::new(0));
    let (longest, honest) = (longest_chain.clone(), world.honest(Role::Station));
    world.intercept(move |envelope| {
        if let Ok(Message::Epoch { step: Step::Relay { chain, .. }, .. }) =
            Message::decode(&envelope.bytes)
            && honest.contains(&envelope.from)
        {
            longest.set(longest.get().max(chain.0.len()));
        }
        Fate::Pass
    });
    let epochs = world.run_epochs(2);
    assert_eq!(longest_chain.get(), 15);
    assert!(world.attacks("last_round_reveals") > 0);
    assert!(epochs.clone().all(|epoch| world.latency_ms(epoch) > Some(19 * world.plan.delta_ms)));
    assert_all_signed(&mut world, epochs);
}

/// Sums up attacks over several reaches, because each liar leads for only one slow epoch.
#[track_caller]
fn assert_carried_out(strategy: Strategy, witnesses: (usize, usize), attacks: &[&str]) {
    let mut missing = attacks.to_vec();
    for seed in 0..6 {
        let plan = Plan::of(SMALL, witnesses.0).seed(seed);
        let (mut world, _) = infested(plan, strategy, witnesses.1);
        let epochs = world.run_epochs(4);
        missing.retain(|attack| world.attacks(attack) == 0);
        assert_eq!(world.attacks("second_readings"), 0, "seed {seed}");
        if witnesses.1 <= 1 {
            assert_eq!(world.latencies(epochs).missed, 0, "seed {seed}");
        }
        world.assert_promises_kept();
    }
    assert_eq!(missing, [""; 0]);
}

#[test]
fn late_reveals_try_every_finale() {
    let attacks = ["slow_agreements_forced", "late_reveals", "last_round_reveals", "late_votes"];
    assert_carried_out(Strategy::LateReveal, (0, 0), &attacks);
}

#[test]
fn bad_leaders_try_every_abuse() {
    let attacks = [
        "proposals_withheld",
        "honest_reports_omitted",
        "levels_misstated",
        "double_proposals",
        "hearings_stalled",
        "false_complaints",
    ];
    assert_carried_out(Strategy::BadLeader, (4, 0), &attacks);
}

#[test]
fn equivocators_get_no_second_reading_even_with_no_honest_witness() {
    let attacks = [
        "reports_equivocated",
        "double_proposals",
        "ambushes",
        "certificates_made",
        "double_decides",
    ];
    for witnesses in [(4, 0), (0, 0)] {
        assert_carried_out(Strategy::Equivocate, witnesses, &attacks);
    }
    let of_witnesses = ["stamps_without_quorum", "double_stamps", "stamps_hidden"];
    assert_carried_out(Strategy::Equivocate, (4, 4), &[&attacks[..], &of_witnesses].concat());
}

/// Levels that honest stations serve while the honest stations are split in two, and the gang reaches both sides.
fn most_readings_in_a_split(witnesses: usize, lying_witnesses: usize, seed: u64) -> usize {
    let plan = Plan::of(SMALL, witnesses).seed(seed);
    let (mut world, _) = infested(plan, Strategy::Equivocate, lying_witnesses);
    let honest = world.honest(Role::Station);
    world.partition(&honest[..2], &honest[2..]);
    let epochs = world.run_epochs(3);
    world.assert_promises_kept();
    let served_mm = |id: &NodeId, epoch| match world.node(*id).outcome(epoch)? {
        Outcome::Signed { level_mm, .. } => Some(level_mm),
        Outcome::Missed => None,
    };
    let levels =
        |epoch| honest.iter().filter_map(|id| served_mm(id, epoch)).collect::<BTreeSet<_>>();
    epochs.map(|epoch| levels(epoch).len()).max().unwrap_or(0)
}

/// The first half shows that the attack is real: stations alone cannot withstand it.
#[test]
fn in_a_partition_it_is_the_witnesses_that_stop_a_second_reading() {
    assert!((0..3).any(|seed| most_readings_in_a_split(0, 0, seed) == 2));
    assert!((0..3).all(|seed| most_readings_in_a_split(4, 1, seed) == 1));
}

#[test]
fn a_selective_leader_lingers_until_the_last_moment() {
    let attacks =
        ["messages_sent_selectively", "last_moment_certificates", "last_moment_signatures"];
    assert_carried_out(Strategy::Selective, (4, 0), &attacks);
}

#[test]
fn pleaders_force_sharing_after_sharing_and_keep_no_station_from_its_share() {
    for link in [Link::LOCAL, Link::CELLULAR] {
        let (mut world, liars) = infested(Plan::of(SMALL, 4).link(link), Strategy::Plead, 0);
        let first = world.epoch();
        for _ in 0..16 {
            world.run_for_ms(world.plan.period_ms);
            assert_eq!(honest_sum(&world, "basin_holds_share"), (SMALL - liars.len()) as u64);
        }
        assert!(world.generation() > 8, "generation {}", world.generation());
        for attack in ["false_pleas", "successors_hoarded", "confirmations_withheld"] {
            assert!(world.attacks(attack) >= 8, "{attack}");
        }
        liars.iter().for_each(|&id| world.crash(id));
        let epochs = first..world.run_epochs(3).end;
        assert_all_signed(&mut world, epochs);
    }
}

/// In a small reach an honest coordinator signs the successor before the gang can time it.
#[test]
fn fourteen_pleaders_who_hoard_successors_until_the_tick_strip_nobody() {
    let (mut world, _) = infested(Plan::of(30, 4).link(Link::CELLULAR), Strategy::Plead, 0);
    world.run_epochs(8);
    let was_hoarded = |roster: &&SignedRoster| {
        let Roster { generation, from_epoch, .. } = roster.roster;
        world.history.first_served_ms[&generation] + world.plan.delta_ms
            >= world.charter.schedule.tick_ms(from_epoch)
    };
    assert!(world.history.rosters.iter().filter(was_hoarded).count() >= 3);
    assert_eq!(honest_sum(&world, "basin_holds_share"), 16);
    assert_eq!(world.end_without_liars(), []);
}

#[test]
fn mixed_liars_all_draw_the_same_and_in_time_draw_everything() {
    let (mut world, _) = small(Strategy::Mixed);
    let epochs = world.run_epochs(40);
    let drawn =
        |part| epochs.clone().any(|at| Strategy::Mixed.in_epoch(&world.charter, at) == part);
    assert!(Strategy::Mixed.parts().into_iter().all(drawn));
    for attack in ["messages_withheld", "reports_equivocated", "attempts_spoiled", "garbage_sent"] {
        assert!(world.attacks(attack) > 0, "{attack}");
    }
    assert_all_signed(&mut world, epochs);
}

#[test]
fn the_worst_epoch_of_thirty_on_cellular_links_meets_its_deadline() {
    let (mut world, _) = infested(Plan::of(30, 4).link(Link::CELLULAR), Strategy::Worst, 0);
    let epochs = world.roster().unwrap().first_epoch..world.run_epochs(1).end;
    for attack in ["steps_withheld", "last_round_reveals", "shares_wasted", "attempts_spoiled"] {
        assert!(world.attacks(attack) > 0, "{attack}");
    }
    assert!(epochs.clone().all(|epoch| world.latency_ms(epoch) > Some(20 * world.plan.delta_ms)));
    assert_all_signed(&mut world, epochs);
}

#[test]
fn a_hoarded_reading_is_returned_even_if_every_honest_node_crashes_and_the_liars_leave() {
    let (mut world, liars) = small(Strategy::Hoard);
    let hoarded = |world: &World| {
        let holds = |id: &NodeId| world.node(*id).outcome(world.epoch()).is_some();
        liars.iter().any(holds) && world.level_mm(world.epoch()).is_none()
    };
    assert!(world.run_until(60_000, hoarded), "nothing was hoarded");
    assert!(world.attacks("signatures_hoarded") > 0);
    let epoch = world.epoch();
    let shown_mm = world.readings(epoch).into_keys().next();
    let honest = [world.honest(Role::Station), world.honest(Role::Witness)].concat();
    (0..world.nodes().len()).for_each(|id| world.crash(id));
    world.run_epochs(2);
    honest.iter().for_each(|&id| world.start(id));
    world.run_epochs(4);
    for id in world.honest(Role::Station) {
        let Some(Outcome::Signed { level_mm, .. }) = world.node(id).outcome(epoch) else {
            panic!("node {id} has {:?}", world.node(id).outcome(epoch));
        };
        assert_eq!(Some(level_mm), shown_mm);
    }
    world.assert_promises_kept();
}

#[test]
fn hoarders_hide_their_signatures_and_deny_them_to_a_station_that_asks() {
    let (mut world, _) = infested(Plan::of(SMALL, 4).link(Link::CELLULAR), Strategy::Hoard, 0);
    let epochs = world.run_epochs(3);
    let victim = world.honest(Role::Station)[0];
    let mut disk = world.node(victim).disk.clone();
    disk.outcomes.clear();
    world.restart_on(victim, disk);
    world.run_epochs(2);
    for attack in ["signatures_hoarded", "signatures_hidden", "signatures_denied"] {
        assert!(world.attacks(attack) > 0, "{attack}");
    }
    let signed = |epoch| matches!(world.node(victim).outcome(epoch), Some(Outcome::Signed { .. }));
    assert!(epochs.clone().all(signed));
    assert_all_signed(&mut world, epochs);
}

#[test]
fn a_station_with_an_empty_disk_believes_no_false_history() {
    let (mut world, _) = infested(Plan::of(SMALL, 4), Strategy::FalseHistory, 1);
    let epochs = world.run_epochs(6);
    let victim = world.honest(Role::Station)[0];
    for _ in 0..4 {
        let mut disk = world.node(victim).disk.clone();
        disk.outcomes.clear();
        world.restart_on(victim, disk);
        world.run_epochs(2);
    }
    for attack in ["forged_readings", "false_missed_marks", "stale_rosters", "false_closings"] {
        assert!(world.attacks(attack) > 0, "{attack}");
    }
    let signed = |epoch| matches!(world.node(victim).outcome(epoch), Some(Outcome::Signed { .. }));
    assert!(epochs.clone().all(signed));
    assert_all_signed(&mut world, epochs);
}

#[test]
fn a_flood_is_felt_and_costs_no_epoch() {
    let (mut world, _) = small(Strategy::Flood);
    let epochs = world.run_epochs(8);
    for attack in ["garbage", "replays", "oversized", "share_requests", "forgeries"] {
        assert!(world.attacks(&format!("{attack}_sent")) > 0, "{attack}");
    }
    assert!(world.attacks("shares_wasted") > 0);
    assert!(honest_sum(&world, "basin_offences_total") > 500);
    assert_all_signed(&mut world, epochs);
}

#[test]
fn a_flood_of_short_questions_does_not_fill_the_leaders_uplink() {
    let mut world = World::new(Plan::of(SMALL, 4).link(Link::CELLULAR));
    let in_line = world.leaders(0);
    world.form_gang(&in_line[1..4], Strategy::Flood);
    assert!(world.run_until_signing());
    world.run_epochs(0);
    world.forget_traffic();
    let epochs = world.run_epochs(2);
    let messages = |id| world.node(id).traffic().messages;
    assert!(messages(in_line[1]) > 1500);
    assert!(messages(in_line[0]) < 600, "the leader sent {}", messages(in_line[0]));
    assert_all_signed(&mut world, epochs);
}

#[test]
fn every_strategy_fails_on_cellular_links_with_a_lying_witness_or_none_at_all() {
    for (strategy, seed) in Strategy::ALL.into_iter().zip(0..) {
        for (witnesses, lying) in [(4, 1), (0, 0)] {
            let plan = Plan::of(SMALL, witnesses).seed(seed).link(Link::CELLULAR);
            let (mut world, _) = infested(plan, strategy, lying);
            let epochs = world.run_epochs(6);
            println!("{strategy}, {witnesses} witnesses: {}", world.latencies(epochs.clone()));
            assert_all_signed(&mut world, epochs);
        }
    }
}

#[test]
fn a_lying_deputy_gets_no_second_certificate_with_a_lying_leader() {
    let mut duets = [0, 0];
    for seed in 0..6 {
        let plan = Plan::of(SMALL, 0).seed(seed).link(Link::between_ms(1, 65));
        let (mut world, _) = infested(plan, Strategy::Equivocate, 0);
        let epochs = world.run_epochs(6);
        duets[0] += world.attacks("proposals_before_the_leader");
        duets[1] += world.attacks("proposals_after_the_deputy");
        assert_all_signed(&mut world, epochs);
    }
    assert!(!duets.contains(&0), "{duets:?}");
}

#[test]
fn a_lying_deputy_does_not_depose_an_honest_leader() {
    for strategy in [Strategy::Equivocate, Strategy::Worst] {
        let mut world = World::new(Plan::of(SMALL, 4).link(Link::between_ms(1, 65)));
        let in_line = world.leaders(0);
        world.form_gang(&in_line[1..4], strategy);
        assert!(world.run_until_signing());
        let epochs = world.run_epochs(8);
        assert!(world.attacks("rivals_to_honest_leaders") >= 8, "{strategy}");
        assert_eq!(honest_sum(&world, "basin_uncertified_epochs_total"), 0, "{strategy}");
        assert_eq!(world.node(in_line[0]).metric("basin_is_leader"), 1, "{strategy}");
        assert_all_signed(&mut world, epochs);
    }
}
