//! Steps that change the witnesses, with newcomers that fail and records that are late (O4, O5).

use basin_adversary::sim::{Disk, Loss, Plan};
use basin_protocol::Ledger;
use basin_protocol::health::{HealthReport, Vitals};
use basin_protocol::orders::Wait;
use basin_protocol::statement::decode;
use basin_reading::Page;

use super::*;

const A: NodeId = 5;
const B: NodeId = 6;
const C: NodeId = 7;
const D: NodeId = 8;
const NEWCOMER: NodeId = 9;
const STATIONS: [NodeId; 5] = [0, 1, 2, 3, 4];

fn replacing_a(world: &mut World) -> Vec<Step> {
    let changes = [add_witness(world), Change::RemoveWitness(world.node(A).member.key)];
    Step::sequence(world.roster(), changes)
}

#[test]
fn o4_a_removal_that_is_locked_before_a_partition_keeps_its_date_past_a_pages_end() {
    let mut world = World::signing(Plan::of(5, 4));
    world.run_epochs(Page::EPOCHS - 12);
    let steps = replacing_a(&mut world);
    send(&mut world, steps);
    let added = world.await_enactment();
    world.run_for_ms(1000);
    lose_the_precommits_of_enactments(&mut world);
    let signed_by_five = world.run_epochs(5).end - 1;
    world.partition(&[A, B, 0, 1], &[C, D, NEWCOMER, 2, 3, 4]);
    world.run_epochs(12);
    assert_eq!(world.generation(), 1);

    world.heal_network();
    let date = world.await_enactment();
    assert!(
        date == added + 2 && date <= signed_by_five && world.level_mm(signed_by_five).is_some()
    );
    world.run_epochs(6);
    let page = world.node(0).disk.page(date).expect("pages have stopped").page;
    assert!(page.has_reading(signed_by_five) && page.undecided.is_empty());
    world.assert_promises_kept();
}

/// Beside a dead witness, every epoch would need the newcomer.
#[test]
fn o5_a_newcomer_that_is_absent_or_can_only_call_out_is_not_added_and_costs_no_epoch() {
    let harms: [fn(&mut World); 2] =
        [|it| it.crash(NEWCOMER), |it| it.partition(&STATIONS, &[NEWCOMER])];
    for harm in harms {
        let mut world = World::signing(Plan::of(5, 4));
        world.switch_off(A);
        world.run_epochs(3);
        let (first, steps) = (world.epoch(), replacing_a(&mut world));
        harm(&mut world);
        send(&mut world, steps);
        world.run_epochs(Page::EPOCHS + 12);
        assert_eq!(world.steps()[0], StepState::Waiting(Wait::Newcomer("w5".into())));
        world.heal();
        see_through(&mut world, MINUTE_MS);
        assert_eq!(world.latencies(first..world.epoch()).missed, 0);
    }
}

#[test]
fn o5_a_newcomer_that_flaps_costs_no_epoch() {
    for up_ms in [300, 1500, 7000] {
        let mut world = World::signing(Plan::of(5, 4));
        let (first, steps) = (world.epoch(), replacing_a(&mut world));
        send(&mut world, steps);
        for _ in 0..8 {
            world.run_for_ms(up_ms);
            world.crash(NEWCOMER);
            world.run_for_ms(6000);
            world.start(NEWCOMER);
        }
        see_through(&mut world, MINUTE_MS);
        assert_eq!(world.latencies(first..world.epoch()).missed, 0);
        world.assert_promises_kept();
    }
}

fn says_that_it_votes(world: &mut World, witness: NodeId) -> bool {
    world.give_vitals(witness);
    let report = world.node(witness).status().unwrap().health.unwrap();
    decode::<Signed<HealthReport>>(&report).unwrap().statement.votes
}

#[test]
fn o5_a_newcomer_waits_for_a_right_clock_and_then_replaces_a_dead_witness() {
    for offset_ms in [-3_600_000, -4000, -600, 600, 2000, 3_600_000] {
        let mut world = World::signing(Plan::of(5, 4));
        world.switch_off(A);
        world.run_epochs(3);
        let (first, steps) = (world.epoch(), replacing_a(&mut world));
        world.set_clock(NEWCOMER, offset_ms);
        world.restart_after(NEWCOMER, Loss::Reinstalled, Disk::default());
        send(&mut world, steps);
        world.run_epochs(6);
        assert_eq!(
            world.steps()[0],
            StepState::Waiting(Wait::Newcomer("w5".into())),
            "{offset_ms}"
        );
        world.set_clock(NEWCOMER, 0);
        see_through(&mut world, 2 * MINUTE_MS);
        assert_eq!(world.latencies(first..world.epoch()).missed, 0, "{offset_ms}");
    }
}

#[test]
fn o5_a_newcomer_that_has_rebooted_without_a_clock_is_still_new() {
    let mut world = World::signing(Plan::of(5, 4));
    world.switch_off(A);
    let steps = replacing_a(&mut world);
    world.run_epochs(3);
    world.crash(NEWCOMER);
    world.set_clock(NEWCOMER, -3_600_000);
    world.start(NEWCOMER);
    world.run_epochs(1);
    world.set_clock(NEWCOMER, 0);
    world.run_epochs(3);
    send(&mut world, steps);
    see_through(&mut world, MINUTE_MS);
}

#[test]
fn a_witness_whose_clock_is_off_says_so_and_makes_no_other_doubt_its_own() {
    for offset_ms in [-60_000, -12_000, -1000, 1000, 7000] {
        let mut world = World::signing(Plan::of(5, 4));
        for (offset_ms, is_right) in [(offset_ms, false), (0, true)] {
            world.crash(A);
            world.set_clock(A, offset_ms);
            world.start(A);
            world.run_epochs(6);
            assert_eq!(says_that_it_votes(&mut world, A), is_right, "{offset_ms}");
            assert_eq!(world.warns(A, "clock is too far"), !is_right);
            assert!(says_that_it_votes(&mut world, B));
        }
    }
}

#[test]
fn o5_a_second_witness_moves_only_once_the_first_has_arrived() {
    let mut world = World::signing(Plan::of(5, 4));
    let moves = [A, B].map(|id| {
        let (member, peer) = (world.node(id).member.key, format!("new-{id}:1"));
        Change::Readdress { member, http: peer.clone(), peer }
    });
    send(&mut world, moves.map(Step::from).into());
    world.run_epochs(12);
    assert_eq!(world.steps()[1], StepState::Waiting(Wait::Witnesses(vec!["w1".into()])));
    assert!(!says_that_it_votes(&mut world, A) && world.warns(A, "its new address"));
    world.restart(A);
    see_through(&mut world, MINUTE_MS);
    assert!(says_that_it_votes(&mut world, A));
}

fn slow_clock(world: &mut World) {
    world.crash(A);
    world.set_clock(A, -3000);
    world.start(A);
}

fn move_of_b(world: &World) -> Change {
    Change::Readdress {
        member: world.node(B).member.key,
        peer: "new:1".into(),
        http: "new:1".into(),
    }
}

#[test]
fn o5_a_living_witness_goes_only_while_the_others_can_work_together() {
    let faults: [fn(&mut World); 2] = [slow_clock, |it| it.partition(&[A], &[C])];
    for (fault, is_removal) in faults.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = World::signing(Plan::of(5, 4 + usize::from(is_removal)));
        is_removal.then(|| world.crash(NEWCOMER));
        fault(&mut world);
        world.run_epochs(6);
        let moved = move_of_b(&world);
        let change =
            if is_removal { Change::RemoveWitness(world.node(B).member.key) } else { moved };
        let list = Order::List(world.sign_list(vec![change.into()], [].into(), 60 * MINUTE_MS));
        world.hand_in(&list);
        world.run_epochs(12);
        assert_eq!(world.generation(), 0);
        world.set_clock(A, 0);
        world.heal_network();
        assert!(world.run_until(2 * MINUTE_MS, |it| it.generation() == 1));
    }
}

#[test]
fn r4_a_witness_is_removed_only_once_the_others_have_read_their_history_back() {
    let mut world = World::signing(Plan::of(5, 4));
    world.run_epochs(3 * Page::EPOCHS + 6);
    [B, C].into_iter().for_each(|id| world.node_mut(id).disk.is_unread = true);
    let steps = Step::sequence(world.roster(), [Change::RemoveWitness(world.node(A).member.key)]);
    send(&mut world, steps);
    world.run_epochs(6);
    assert_eq!(world.steps(), [StepState::Waiting(Wait::History)]);
    world.node_mut(B).disk.is_unread = false;
    see_through(&mut world, MINUTE_MS);
}

/// It was away when the page of its first outcomes was signed.
#[test]
fn r4_a_leaver_that_copies_no_history_fetches_the_pages_of_its_own_outcomes() {
    let mut world = World::signing(Plan { backfill_bytes_per_s: 0, ..Plan::of(5, 4) });
    let early = world.run_epochs(4).start;
    world.crash(A);
    world.run_epochs(5 * Page::EPOCHS);
    world.start(A);
    world.run_epochs(6);
    assert!(world.node(A).disk.page(early).is_none());
    let steps = replacing_a(&mut world);
    send(&mut world, steps);
    world.run_epochs(Page::EPOCHS + 12);
    assert!(world.node(A).disk.page(early).is_some());
}

#[test]
fn a_witness_with_a_slow_disk_says_that_it_does_not_vote() {
    let mut world = World::signing(Plan::of(5, 4));
    world.run_epochs(3);
    world.give_these_vitals(A, Vitals { is_disk_slow: true, ..Vitals::default() });
    let report = world.node(A).status().unwrap().health.unwrap();
    assert!(!decode::<Signed<HealthReport>>(&report).unwrap().statement.votes);
    assert!(world.warns(A, "syncs too slowly") && says_that_it_votes(&mut world, A));
}

#[test]
fn o5_a_move_that_waits_for_a_quorum_does_not_hold_up_a_dead_witnesss_replacement() {
    let mut world = World::signing(Plan::of(5, 4));
    world.switch_off(A);
    world.run_epochs(4);
    let moved = move_of_b(&world);
    let changes = [moved, add_witness(&mut world), Change::RemoveWitness(world.node(A).member.key)];
    let steps = Step::sequence(world.roster(), changes);
    send(&mut world, steps);
    see_through(&mut world, 2 * MINUTE_MS);
    assert!(matches!(world.steps()[0], StepState::Enacted { generation: 3, .. }));
}

#[test]
fn o5_a_move_waits_for_a_working_quorum_whatever_else_waits() {
    let faults: [fn(&mut World); 2] = [slow_clock, |it| it.partition(&[A], &[C])];
    for fault in faults {
        let mut world = World::signing(Plan::of(5, 4));
        fault(&mut world);
        world.run_epochs(6);
        let steps = [move_of_b(&world), Change::WireVersion(99)].map(Step::from);
        send(&mut world, steps.into());
        world.run_epochs(12);
        assert_eq!(world.generation(), 0, "the move is enacted");
        world.set_clock(A, 0);
        world.heal_network();
        assert!(world.run_until(2 * MINUTE_MS, |it| it.generation() == 1));
    }
}

#[test]
fn o5_a_move_waits_for_right_clocks_beside_a_dead_witnesss_removal_too() {
    let mut world = World::signing(Plan::of(5, 7));
    world.switch_off(C);
    slow_clock(&mut world);
    world.run_epochs(6);
    let steps = [move_of_b(&world), Change::RemoveWitness(world.node(C).member.key)];
    let list =
        Order::List(world.sign_list(steps.map(Step::from).into(), [].into(), 60 * MINUTE_MS));
    world.hand_in(&list);
    world.run_epochs(12);
    let is_first = matches!(world.steps()[0], StepState::Enacted { generation: 1, .. });
    assert!(!is_first, "the move is enacted");
    assert!(matches!(world.steps()[1], StepState::Enacted { generation: 1, .. }));
}
