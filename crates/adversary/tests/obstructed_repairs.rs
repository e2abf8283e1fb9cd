//! Lost shares among 30 stations, of which many obstruct the repair or the readings that wait for it.
#![cfg(test)]

use std::ops::Range;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Disk, Fate, Link, NodeId, Plan, Role, World};
use basin_protocol::ceremony::{Pace, Phase, Speech};
use basin_protocol::keeper::{self, Charge, Timetable};
use basin_protocol::wire::Message;

/// The promised limit on a swap, and on a repair that others obstruct.
const MINUTE_MS: u64 = 60_000;
const STEP_MS: u64 = 100;
const FULL_GANG: Range<NodeId> = 16..30;
/// It has an objector, and leaves room for stations that are out.
const SMALL_GANG: Range<NodeId> = 21..30;
const VICTIM: NodeId = 5;

fn signing(link: Link) -> World {
    let mut world = World::new(Plan::of(30, 4).link(link));
    assert!(world.run_until_signing());
    world.run_epochs(1);
    world
}

fn form_gang(world: &mut World, liars: Range<NodeId>, strategy: Strategy) {
    world.form_gang(&Vec::from_iter(liars), strategy);
    world.run_epochs(2);
}

/// Runs until so long before a steady attempt may start.
fn run_to_before_steady(world: &mut World, lead_ms: u64) {
    let timetable = Timetable::of(&world.charter);
    world.run_to_ms(timetable.next_start_ms(Pace::Steady, world.now_ms() + lead_ms) - lead_ms);
}

#[track_caller]
fn wait_ms(world: &mut World, is_over: impl Fn(&World) -> bool) -> u64 {
    let from_ms = world.now_ms();
    loop {
        world.run_for_ms(STEP_MS);
        if is_over(world) {
            return world.now_ms() - from_ms;
        }
        assert!(world.now_ms() < from_ms + 2 * MINUTE_MS, "not in two minutes");
    }
}

#[track_caller]
fn repair_ms(world: &mut World, id: NodeId) -> u64 {
    world.restart_on(id, Disk::default());
    wait_ms(world, |world| world.node(id).takes_part())
}

/// The signature shares that the stations give in one epoch.
fn shares_in_an_epoch(world: &mut World) -> u64 {
    let total = |world: &World| -> u64 {
        world.nodes().iter().map(|node| node.metric("basin_signature_shares_total")).sum()
    };
    let before = total(world);
    world.run_epochs(1);
    total(world) - before
}

#[test]
fn a_backlog_that_cannot_be_signed_adds_no_work_as_it_grows_and_is_cleared_after_the_repair() {
    let mut world = signing(Link::CELLULAR);
    // No wave reaches these hoarders, so they never have a signature and stall every hearing.
    let ids = world.leaders(world.node(0).metric("basin_term"));
    let (leader, victim) = (ids[0], ids[1]);
    world.form_gang(&ids[FULL_GANG], Strategy::Hoard);
    world.run_epochs(2);
    world.crash(victim);
    let first = world.epoch();
    let shares = [(); 5].map(|()| shares_in_an_epoch(&mut world));
    let backlog = first..world.epoch();
    assert!(world.node(leader).metric("basin_unsigned_permits") >= 4);
    println!("shares in each epoch: {shares:?}");
    assert!(shares[4] <= shares[1], "{shares:?}");
    let took_ms = repair_ms(&mut world, victim);
    let cleared_ms = wait_ms(&mut world, |it| backlog.clone().all(|e| it.level_mm(e).is_some()));
    println!("repaired in {took_ms} ms, and cleared {cleared_ms} ms later");
    assert!(took_ms <= 3 * world.plan.period_ms, "{took_ms} ms");
    assert!(cleared_ms <= 2 * world.plan.period_ms, "{cleared_ms} ms");
}

#[test]
fn a_second_quick_attempt_waits_for_the_slow_hellos_of_stations_that_are_there() {
    let mut world = signing(Link::LOCAL);
    world.crash(29);
    world.intercept(|letter| match Message::decode(&letter.bytes) {
        Ok(Message::Keeper(keeper::Message::Ceremony(said)))
            if said.phase == Phase::Keys && matches!(said.speech, Speech::Direct(_)) =>
        {
            Fate::DelayMs(if (letter.from + letter.to).is_multiple_of(7) { 450 } else { 0 })
        }
        _ => Fate::Pass,
    });
    let took_ms = repair_ms(&mut world, VICTIM);
    assert!(took_ms <= 2 * world.plan.period_ms, "{took_ms} ms");
}

/// Three stations have left, and a dead one keeps their sharings alive.
fn with_a_past() -> World {
    let mut world = signing(Link::LOCAL);
    world.crash(20);
    for outgoing in 0..3 {
        let incoming = world.add_node(Role::Station);
        world.swap(outgoing, incoming, MINUTE_MS).unwrap();
    }
    world
}

/// The victim loses its disk so long after a steady attempt has begun for another station's sake.
fn second_repair_ms(world: &mut World, after_ms: u64) -> u64 {
    const LEAD_MS: u64 = 2000;
    form_gang(world, SMALL_GANG, Strategy::BadDealer);
    run_to_before_steady(world, LEAD_MS);
    world.restart_on(VICTIM - 1, Disk::default());
    world.run_for_ms(LEAD_MS + after_ms);
    let took_ms = repair_ms(world, VICTIM);
    println!("lost {after_ms} ms into an attempt, and repaired in {took_ms} ms");
    world.assert_promises_kept();
    took_ms
}

#[test]
fn a_share_that_is_lost_as_a_steady_attempt_begins_is_replaced_within_the_minute() {
    assert!(second_repair_ms(&mut with_a_past(), 0) < MINUTE_MS);
}

#[test]
fn so_is_that_of_a_seat_in_debt() {
    let mut world = signing(Link::LOCAL);
    for _ in 0..Charge::FREE_REPAIRS {
        repair_ms(&mut world, VICTIM);
    }
    assert!(second_repair_ms(&mut world, 0) < MINUTE_MS);
}

#[test]
#[ignore = "takes minutes"]
fn so_is_one_that_is_lost_at_any_moment_of_the_attempt() {
    std::thread::scope(|scope| {
        for after_ms in [200, 500, 1000].into_iter().chain((2000..30_000).step_by(2300)) {
            scope
                .spawn(move || assert!(second_repair_ms(&mut with_a_past(), after_ms) < MINUTE_MS));
        }
    });
}

/// As honest stations leave, older sharings keep a quorum of offers only through the liars.
#[test]
fn liars_who_offer_older_shares_spoil_no_steady_repair() {
    let mut world = signing(Link::LOCAL);
    world.crash(16);
    for outgoing in 0..3 {
        let incoming = world.add_node(Role::Station);
        world.swap(outgoing, incoming, MINUTE_MS).unwrap();
        world.crash(outgoing);
    }
    form_gang(&mut world, 18..30, Strategy::BadDealer);
    for victim in VICTIM..VICTIM + 3 {
        run_to_before_steady(&mut world, 1000);
        let took_ms = repair_ms(&mut world, victim);
        assert!(took_ms < MINUTE_MS * 2 / 3, "{took_ms} ms");
    }
}

/// Two honest stations are down as the swap's first steady attempt is dealt.
fn assert_swap_outlasts_an_outage(world: &mut World, incoming: NodeId) {
    const DOWN_MS: u64 = 20_000;
    run_to_before_steady(world, 5000);
    world.hand_in(&world.swap_order(0, incoming));
    [3, 4].into_iter().for_each(|id| world.crash(id));
    world.run_for_ms(DOWN_MS);
    [3, 4].into_iter().for_each(|id| world.start(id));
    let took_ms = DOWN_MS + wait_ms(world, |world| world.is_in_force(incoming));
    println!("swapped in {took_ms} ms");
    assert!(took_ms < MINUTE_MS, "{took_ms} ms");
    world.assert_promises_kept();
}

#[test]
fn a_swap_does_not_sit_out_an_attempt_in_which_too_few_have_dealt() {
    let mut world = signing(Link::LOCAL);
    let incoming = world.add_node(Role::Station);
    form_gang(&mut world, FULL_GANG, Strategy::BadDealer);
    // A first swap bars those who deal bad pieces. Only the complaints could show those dealings up.
    let first = world.add_node(Role::Station);
    world.swap(1, first, MINUTE_MS).unwrap();
    assert_swap_outlasts_an_outage(&mut world, incoming);
}

#[test]
fn nor_one_in_which_too_few_have_dealt_soundly() {
    let mut world = signing(Link::LOCAL);
    let incoming = world.add_node(Role::Station);
    form_gang(&mut world, FULL_GANG, Strategy::BadDealer);
    assert_swap_outlasts_an_outage(&mut world, incoming);
}

/// Two honest stations sleep through one swap, which leaves 15 honest holders, and another is ordered.
#[test]
fn a_swap_deals_the_older_shares_if_too_few_honest_stations_hold_the_newest() {
    for (asleep_ms, lead_ms) in [(0, 1000), (20_000, 1000), (20_000, 9000)] {
        let mut world = signing(Link::LOCAL);
        let [first, second] = [(); 2].map(|()| world.add_node(Role::Station));
        [3, 4].into_iter().for_each(|id| world.crash(id));
        world.swap(0, first, MINUTE_MS).unwrap();
        form_gang(&mut world, 17..30, Strategy::BadDealer);
        run_to_before_steady(&mut world, lead_ms);
        world.hand_in(&world.swap_order(1, second));
        world.run_for_ms(asleep_ms);
        [3, 4].into_iter().for_each(|id| world.start(id));
        let took_ms = asleep_ms + wait_ms(&mut world, |world| world.is_in_force(second));
        println!("swapped in {took_ms} ms, of which {asleep_ms} without the two");
        assert!(took_ms < MINUTE_MS, "{took_ms} ms");
        assert!([3, 4].into_iter().all(|id| world.node(id).takes_part()));
        world.assert_promises_kept();
    }
}

#[test]
fn a_liar_cannot_object_to_a_steady_attempt_beside_a_dogged_one() {
    let mut world = signing(Link::LOCAL);
    let incoming = world.add_node(Role::Station);
    form_gang(&mut world, FULL_GANG, Strategy::BadDealer);
    let timetable = Timetable::of(&world.charter);
    let dogged_ms = timetable.next_start_ms(Pace::Dogged, world.now_ms() + MINUTE_MS + 1000);
    world.run_to_ms(dogged_ms - MINUTE_MS - 1000);
    [3, 4].into_iter().for_each(|id| world.crash(id));
    world.hand_in(&world.swap_order(0, incoming));
    world.run_to_ms(dogged_ms + 10_000);
    assert!(!world.is_in_force(incoming));
    [3, 4].into_iter().for_each(|id| world.start(id));
    let took_ms = wait_ms(&mut world, |world| world.is_in_force(incoming));
    println!("swapped {took_ms} ms after the outage");
    assert!(took_ms < MINUTE_MS, "{took_ms} ms");
    world.assert_promises_kept();
}

/// The last swap left the older sharing with 15 honest holders. A liar offers only that one, and
/// pleads in time for a steady repair to be dealt just after the order. The newcomer is absent.
#[test]
fn liars_cannot_make_a_swap_doubt_a_sharing_that_has_not_failed() {
    let (mut world, pleader) = (signing(Link::LOCAL), FULL_GANG.start);
    let [first, second] = [(); 2].map(|()| world.add_node(Role::Station));
    [pleader, second].into_iter().for_each(|id| world.crash(id));
    world.swap(0, first, MINUTE_MS).unwrap();
    form_gang(&mut world, pleader + 1..FULL_GANG.end, Strategy::BadDealer);
    world.intercept(|letter| match Message::decode(&letter.bytes) {
        Ok(Message::Keeper(keeper::Message::Ceremony(said)))
            if said.phase == Phase::Dealings && FULL_GANG.contains(&letter.from) =>
        {
            Fate::Drop
        }
        _ => Fate::Pass,
    });
    run_to_before_steady(&mut world, 6000);
    world.start(pleader);
    world.run_for_ms(7000);
    world.hand_in(&world.swap_order(1, second));
    let took_ms = wait_ms(&mut world, |world| world.is_in_force(second));
    println!("swapped in {took_ms} ms");
    assert!(took_ms < MINUTE_MS, "{took_ms} ms");
    world.assert_promises_kept();
}
