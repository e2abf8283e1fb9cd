//! The promises in the cases that have names, and the judge's grasp of when they are owed.
#![cfg(test)]

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{
    Choices, Disk, Fate, Lie, Link, NodeId, Plan, Promise, Role, Scenario, Weather, World,
};
use basin_protocol::Action;
use basin_protocol::agreement::terms::Mandate;
use basin_protocol::statement::{Ballot, Statement};
use basin_protocol::tally::Endorsements;
use basin_protocol::wire::{Message, Signing, Step};
use basin_reading::{Epoch, Outcome};

const FULL: usize = 30;
const LIARS: Range<NodeId> = 16..30;

fn signing(plan: Plan) -> World {
    let mut world = World::new(plan);
    assert!(world.run_until_signing());
    world.run_epochs(0);
    world
}

fn ids(range: Range<NodeId>) -> Vec<NodeId> {
    range.collect()
}

/// Fourteen liars reach everybody. The first `left` honest stations cannot reach the others.
fn split(witnesses: usize, lie: Lie, left: usize) -> (World, Range<Epoch>) {
    let mut world = World::new(Plan::of(FULL, witnesses));
    LIARS.for_each(|id| world.shift_gauge(id, -300));
    world.enlist(&ids(LIARS), lie);
    assert!(world.run_until_signing());
    world.run_epochs(0);
    if lie == Lie::Twins {
        // The witnesses change sides, so that each side has a majority of them at some time.
        let sides =
            move |epoch: Epoch| ((1u128 << left) - 1) | ((1u128 << (epoch % 5)) - 1) << FULL;
        world.double(&ids(LIARS), 600, sides);
    }
    world.partition(&ids(0..left), &ids(left..LIARS.start));
    let epochs = world.run_epochs(5);
    assert!(epochs.clone().all(|epoch| !world.cell(epoch).unwrap().within_bounds));
    (world, epochs)
}

fn assert_one_reading_at_most(lie: Lie, left: usize) {
    let (mut world, epochs) = split(4, lie, left);
    for attack in ["reports_equivocated", "double_proposals", "double_decides"] {
        assert!(lie == Lie::Twins || world.attacks(attack) > 0, "{attack}");
    }
    world.assert_promises_kept();
    assert!(epochs.into_iter().all(|epoch| world.readings(epoch).len() <= 1));
}

#[test]
fn equivocators_get_no_second_reading_from_a_split_of_eight_and_eight() {
    assert_one_reading_at_most(Lie::Strategy(Strategy::Equivocate), 8);
}

#[test]
fn equivocators_get_no_second_reading_from_a_split_of_two_and_fourteen() {
    assert_one_reading_at_most(Lie::Strategy(Strategy::Equivocate), 2);
}

#[test]
fn twins_get_no_second_reading_from_a_split_of_two_and_fourteen() {
    assert_one_reading_at_most(Lie::Twins, 2);
}

/// What no protocol can prevent, and so a check that the attack above is a real one.
#[test]
fn without_witnesses_the_same_split_gives_two_readings() {
    let (world, epochs) = split(0, Lie::Twins, 2);
    assert!(epochs.into_iter().any(|epoch| world.readings(epoch).len() == 2));
    assert!(world.breaches().iter().all(|breach| breach.promise != Promise::Unique));
}

#[test]
fn liars_a_metre_high_with_three_honest_stations_dead_cause_a_miss_and_no_guess() {
    let mut world = World::new(Plan::of(FULL, 4));
    for id in LIARS {
        world.shift_gauge(id, 1000);
        world.node_mut(id).honest = false;
    }
    assert!(world.run_until_signing());
    world.run_epochs(0);
    (0..3).for_each(|id| world.crash(id));
    let epochs = world.run_epochs(3);
    world.run_for_ms(1000);
    for epoch in epochs {
        assert!(world.readings(epoch).is_empty());
        assert!((3..16).all(|id| world.node(id).outcome(epoch) == Some(Outcome::Missed)));
    }
    world.assert_promises_kept();
}

#[test]
fn a_signer_killed_between_its_commitment_and_its_share_never_uses_that_nonce() {
    let mut world = signing(Plan::of(5, 4));
    // Only a bare quorum is up, so the signer is in every attempt and must be asked again.
    let order = world.leaders(0);
    order[3..].iter().for_each(|&id| world.crash(id));
    world.run_epochs(8);
    let signer = order[2];
    let requests = Rc::new(RefCell::new(Vec::new()));
    let overheard = requests.clone();
    world.intercept(move |envelope| {
        let message = Message::decode(&envelope.bytes);
        if envelope.to == signer
            && matches!(message, Ok(Message::Signing(_, Signing::Request { .. })))
        {
            overheard.borrow_mut().push((envelope.from, envelope.bytes.clone()));
        }
        Fate::Pass
    });
    world.crash_before(signer, is_share);
    assert!(world.run_until(60_000, |world| !world.node(signer).is_up()));
    let epoch = world.epoch();

    world.start(signer);
    world.run_for_ms(100);
    let shares_before = world.node(signer).metric("basin_signature_shares_total");
    let (coordinator, stale_request) = requests.borrow()[0].clone();
    world.inject(coordinator, signer, stale_request);
    assert_eq!(world.node(signer).metric("basin_signature_shares_total"), shares_before);

    world.run_epochs(2);
    assert!(world.level_mm(epoch).is_some(), "its saved permit lets it finish the reading");
    world.assert_promises_kept();
}

fn is_share(action: &Action) -> bool {
    let Action::Send { bytes, .. } = action else { return false };
    matches!(Message::decode(bytes), Ok(Message::Signing(_, Signing::Share { .. })))
}

#[test]
fn witnesses_that_forget_a_stamp_give_no_second_one() {
    stamp_then_restart_on(Disk::clone);
    stamp_then_restart_on(|_| Disk::default());
}

/// Twins get one level stamped. The witnesses then come back on what is `left` of the disks that
/// they had before, and hear the other level.
fn stamp_then_restart_on(left: fn(&Disk) -> Disk) {
    let mut world = signing(Plan::of(3, 4).link(Link::between_ms(1, 2)));
    let (witnesses, forgotten) = (world.ids(Role::Witness), Rc::new(Cell::new(false)));
    let twin = world.twin(2);
    world.shift_gauge(2, -300);
    world.shift_gauge(twin, 100);
    world.run_epochs(2);
    let (second, tick_ms) = ([1, twin], world.now_ms());
    let now_forgotten = forgotten.clone();
    world.intercept(move |message| {
        let is_second = [message.from, message.to].map(|id| second.contains(&id));
        let is_witness = [message.from, message.to].map(|id| (3..twin).contains(&id));
        match (is_second, is_witness) {
            (_, [false, false]) if is_second[0] != is_second[1] => Fate::Drop,
            // The first side may ask the witnesses for a stamp, but not tell them of a signature.
            ([false, _], [false, true]) if now_forgotten.get() => Fate::Drop,
            ([true, _], [_, true]) => {
                Fate::DelayMs((tick_ms + 3000).saturating_sub(message.sent_ms))
            }
            ([_, true], [true, _]) if !now_forgotten.get() => Fate::Drop,
            _ => Fate::Pass,
        }
    });
    let epoch = world.epoch();
    let old_disks: Vec<_> = witnesses.iter().map(|&id| (id, left(&world.node(id).disk))).collect();
    world.run_for_ms(2800);
    assert!(world.node(0).outcome(epoch).is_some() && world.node(1).outcome(epoch).is_none());
    forgotten.set(true);
    old_disks.into_iter().for_each(|(id, disk)| world.restart_on(id, disk));
    world.run_for_ms(2000);
    world.assert_promises_kept();
    assert_eq!(world.readings(epoch).len(), 1);
}

/// A mandate reaches one honest station in time for the next tick, and the other just too late.
/// The old leader, a pair of twins, then plays along with both terms.
#[test]
fn two_leaders_in_one_epoch_get_one_reading() {
    let mut world = signing(Plan::of(3, 0).link(Link::between_ms(20, 20)));
    let [old_leader, new_leader, straggler] = world.leaders(0)[..] else { unreachable!() };
    let twin = world.twin(old_leader);
    world.run_epochs(3);
    world.run_for_ms(world.plan.period_ms - world.plan.delta_ms - 10);
    for (id, level_mm) in [(twin, 3300), (new_leader, 3400), (straggler, 3410), (old_leader, 3500)]
    {
        world.set_gauge(id, move |_| Some(level_mm));
    }
    world.intercept(move |message| {
        let pair = [message.from, message.to];
        let crosses = |a, b| pair.contains(&a) && pair.contains(&b);
        let is_report = matches!(
            Message::decode(&message.bytes),
            Ok(Message::Epoch { step: Step::Report { .. }, .. })
        );
        let hidden = crosses(old_leader, twin)
            || crosses(twin, straggler)
            || crosses(old_leader, new_leader);
        let is_mandate = matches!(Message::decode(&message.bytes), Ok(Message::Mandate(_)));
        let keeps_old_term = is_mandate && message.to == old_leader;
        let informs = is_report && [new_leader, straggler].contains(&message.from);
        if keeps_old_term || (hidden && !informs) { Fate::Drop } else { Fate::Pass }
    });

    let ballot = Ballot { generation: 1, epoch: world.epoch() };
    let call = Statement::Call(ballot, 1).bytes(world.charter.reach);
    let calls = [old_leader, new_leader].map(|id| (id as u8, world.node(id).identity.sign(&call)));
    let mandate = Message::Mandate(Mandate { ballot, term: 1, calls: Endorsements(calls.into()) });
    world.inject(twin, new_leader, mandate.encode());
    world.inject(new_leader, twin, mandate.encode());
    world.run_for_ms(1000);
    let terms = [new_leader, straggler].map(|id| world.node(id).metric("basin_term"));
    assert_eq!(terms, [1, 0]);
    assert!(world.cell(world.epoch()).unwrap().prompt_stations.is_some());
    world.run_epochs(0);
    world.assert_promises_kept();
}

#[test]
fn the_judge_counts_who_is_out() {
    let mut world = signing(Plan::of(7, 4));
    world.run_epochs(3);
    world.crash(0);
    world.pause(1);
    world.cut(&[2], &[3, 4]);
    let three_out = world.run_epochs(1).start;
    world.kill_sensor(5, three_out + 2);
    let four_out = world.run_epochs(1).start;
    assert_eq!(world.cell(three_out).unwrap().prompt_stations, Some(vec![3, 4, 5, 6]));
    assert!(!world.cell(four_out).unwrap().within_bounds);
    world.assert_promises_kept();
}

#[test]
fn the_disks_of_all_the_founders_once_replaced_do_not_give_the_key() {
    let mut world = signing(Plan::of(5, 4));
    for outgoing in 0..5 {
        let incoming = world.add_node(Role::Station);
        assert!(world.swap(outgoing, incoming, 60_000).is_some());
        world.run_epochs(1);
        world.seize_disk(outgoing);
    }
    world.assert_promises_kept();
}

#[test]
fn a_seed_replays_exactly() {
    let choices = Choices {
        stations: Some(5),
        weather: Some(Weather::Storm),
        lie: Some(Lie::Strategy(Strategy::Mixed)),
        epochs: Some(15),
        ..Choices::default()
    };
    let fingerprint = |seed| {
        let scenario = Scenario::draw(seed, &choices);
        let mut world = scenario.world();
        scenario.run_in(&mut world);
        world.fingerprint()
    };
    assert_eq!(fingerprint(1), fingerprint(1));
    assert_ne!(fingerprint(1), fingerprint(2));
}
