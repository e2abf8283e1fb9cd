//! Attacks that need exact timing or odd messages, which random scenarios do not stumble on.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use basin_adversary::sim::{Envelope, Fate, Link, NodeId, Plan, Role, World};
use basin_protocol::agreement::terms::Mandate;
use basin_protocol::motion::{Claim, Motion, Slot};
use basin_protocol::seats::Seat;
use basin_protocol::statement::decode;
use basin_protocol::tally::Endorsements;
use basin_protocol::wire::{Ask, Doubt, Hearing, Message, Signing, Step, Window};
use basin_reading::Signature;

type Caught = Rc<RefCell<Vec<(NodeId, NodeId, Message)>>>;

fn signing_world(plan: Plan) -> World {
    let mut world = World::new(plan);
    assert!(world.run_until_signing());
    world.run_epochs(1);
    world
}

/// Keeps a copy of each message that `choose` gives a fate.
fn catch(
    world: &mut World,
    choose: impl Fn(&Envelope, &Message) -> Option<Fate> + 'static,
) -> Caught {
    let caught = Caught::default();
    let kept = Rc::clone(&caught);
    world.intercept(move |envelope| {
        let message = Message::decode(&envelope.bytes).expect("honest code sent it");
        let Some(fate) = choose(envelope, &message) else { return Fate::Pass };
        kept.borrow_mut().push((envelope.from, envelope.to, message));
        fate
    });
    caught
}

#[test]
fn one_liar_cannot_corrupt_attempt_after_attempt_while_others_hold_them_open() {
    const HOLD_MS: u64 = 700;
    let mut world = signing_world(Plan::of(13, 4).link(Link::between_ms(20, 20)));
    let liars = 0..6;
    let caught = catch(&mut world, move |envelope, message| match message {
        Message::Signing(_, Signing::Request { .. }) if envelope.from < liars.end => {
            Some(Fate::Drop)
        }
        Message::Signing(_, Signing::Request { .. }) => Some(Fate::Pass),
        Message::Signing(_, Signing::Share { .. }) if envelope.from < liars.end => Some(Fate::Drop),
        _ => None,
    });
    let (mut plotters, mut held) = (BTreeMap::new(), Vec::new());
    let epoch = world.epoch();
    while world.epoch() == epoch {
        world.run_for_ms(10);
        for (from, to, mut message) in caught.take() {
            match &mut message {
                Message::Signing(_, Signing::Request { attempt, signers }) => {
                    let ids = signers.iter().map(|(seat, _)| NodeId::from(*seat));
                    plotters.insert(
                        (from, *attempt),
                        ids.filter(|id| liars.contains(id)).collect::<Vec<_>>(),
                    );
                }
                Message::Signing(_, Signing::Share { attempt, share, .. }) => {
                    let place = plotters[&(to, *attempt)].iter().position(|id| *id == from);
                    if place == Some(0) {
                        *share = decode(&[1; 32]).unwrap();
                    }
                    let hold_ms = if place == Some(1) { HOLD_MS } else { 0 };
                    held.push((world.now_ms() + hold_ms, from, to, message.encode()));
                }
                _ => {}
            }
        }
        let now_ms = world.now_ms();
        for (_, from, to, bytes) in held.extract_if(.., |(at_ms, ..)| *at_ms <= now_ms) {
            world.inject(from, to, bytes);
        }
    }
    assert!(plotters.len() >= 2, "no attempt was spoiled");
    // Six liars spoil six attempts at most, and the seventh has none of them.
    let spoiled =
        |((_, attempt), liars): (&(NodeId, u8), &Vec<_>)| *attempt >= 6 && !liars.is_empty();
    assert!(!plotters.iter().any(spoiled), "{plotters:?}");
    assert!(world.level_mm(epoch).is_some());
}

#[test]
fn a_mandate_shown_to_some_just_before_a_tick_draws_no_complaint_of_the_new_leader() {
    let mut world = signing_world(Plan::of(7, 4).link(Link::CELLULAR));
    let (leaders, delta_ms) = (world.leaders(0), world.plan.delta_ms);
    let liar = leaders[0];
    let caught = catch(&mut world, move |envelope, message| match message {
        Message::Epoch { step: Step::Proposal(_), .. } if envelope.from == liar => Some(Fate::Drop),
        Message::Call { .. } => Some(Fate::Drop),
        _ => None,
    });
    let calls = || {
        let calls = caught.take().into_iter().filter_map(|(from, _, message)| match message {
            Message::Call { ballot, term, signature } => {
                Some((from as Seat, (ballot, term, signature)))
            }
            _ => None,
        });
        calls.collect::<BTreeMap<_, _>>()
    };
    world.run_for_ms(world.plan.period_ms - delta_ms - delta_ms / 8);
    let hoard = calls();
    let (ballot, term, _) = hoard[&0];
    let quorum = hoard.iter().map(|(seat, (.., signature))| (*seat, *signature)).take(4);
    let mandate = Mandate { ballot, term, calls: Endorsements(quorum.collect()) };
    for early in &leaders[2..4] {
        world.inject(liar, *early, Message::Mandate(mandate.clone()).encode());
    }
    let epochs = world.run_epochs(2);
    assert_eq!(calls(), BTreeMap::new());
    let [split_ms, next_ms] =
        [epochs.start, epochs.start + 1].map(|at| world.latency_ms(at).unwrap());
    assert!(split_ms > 5 * delta_ms && next_ms < 5 * delta_ms, "{split_ms} {next_ms}");
}

#[test]
fn nudges_for_old_slots_and_a_stamp_for_the_last_epoch_of_all_do_not_stop_a_station() {
    let mut world = signing_world(Plan::of(4, 4));
    let (witness, now) = (world.ids(Role::Witness)[0], world.epoch());
    for epoch in 0..100 {
        let hearing = Hearing::usual(Slot::reading(epoch), now);
        world.inject(1, 0, Message::Signing(hearing, Signing::Nudge).encode());
    }
    let forged = Signature::from_bytes(&[0; 64]);
    let (generation, first) = world.roster().map(|it| (it.generation, it.from_epoch)).unwrap();
    for epoch in (first..now + 2).chain([u64::MAX]) {
        let motion = Motion { generation, epoch, claim: Claim::Level(0) };
        let stamp = Message::Stamp { motion, signature: forged, decides: None };
        world.inject(witness, 0, stamp.encode());
    }
    world.run_epochs(1);
    assert!(world.ask(0, now).is_some());
}

#[test]
fn questions_about_ancient_epochs_do_not_set_the_whole_reach_asking() {
    let mut world = signing_world(Plan::of(7, 4));
    let asks =
        catch(&mut world, |_, message| matches!(message, Message::Ask(_)).then_some(Fate::Pass));
    let generation = world.roster().unwrap().generation;
    for index in 0..100 {
        let window = Window { index };
        let ask = Ask { generation, window, wanted: 1, with_readings: false };
        world.inject(1, 0, Message::Ask(ask).encode());
    }
    world.run_epochs(1);
    let windows = asks.take().into_iter().filter_map(|(.., message)| match message {
        Message::Ask(ask) => Some(ask.window),
        _ => None,
    });
    assert_eq!(windows.collect::<BTreeSet<_>>().len(), 0);
}

#[test]
fn groundless_doubts_do_not_make_a_newcomer_call_a_trial_for_each_epoch_that_it_lacks() {
    let mut world = signing_world(Plan::of(4, 0));
    let epochs = world.run_epochs(200);
    let mut disk = world.node(0).disk.clone();
    disk.outcomes.clear();
    world.restart_on(0, disk);
    for epoch in epochs {
        let (window, epochs) = (Window::of(epoch), Window::bit(epoch));
        world.inject(1, 0, Message::Doubt(Doubt { window, epochs, closings: Vec::new() }).encode());
    }
    let trials = world.node(0).metric("basin_trials_total");
    assert!((1..100).contains(&trials), "{trials} trials");
}
