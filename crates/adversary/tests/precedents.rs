//! Failures that similar systems have had.

use std::cell::RefCell;
use std::rc::Rc;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Disk, Fate, Link, NodeId, Plan, World};
use basin_protocol::wire::{Answer, Claims, Mask, Message, Signing};
use basin_protocol::{Action, Event, Ledger, Machine, Station, Status};
use basin_reading::Epoch;
use basin_threshold::{Dealing, Error, Terms};
use rand::SeedableRng;

fn signing(mut world: World) -> World {
    assert!(world.run_until_signing());
    world.run_epochs(3);
    world
}

/// A station that is honest but for what `edit` does to each message that it sends.
struct Edited<F> {
    station: Station,
    edit: F,
}

impl<F: FnMut(&mut Message)> Machine for Edited<F> {
    fn handle(&mut self, now_ms: u64, event: Event, ledger: &dyn Ledger) -> Vec<Action> {
        let mut actions = self.station.handle(now_ms, event, ledger);
        for action in &mut actions {
            if let Action::Send { bytes, .. } = action
                && let Ok(mut message) = Message::decode(bytes)
            {
                (self.edit)(&mut message);
                *bytes = message.encode();
            }
        }
        actions
    }

    fn wake_at_ms(&self) -> u64 {
        self.station.wake_at_ms()
    }

    fn status(&self) -> Status {
        self.station.status()
    }
}

fn edit_all(world: &mut World, ids: &[NodeId], edit: impl FnMut(&mut Message) + Clone + 'static) {
    for &id in ids {
        let edit = edit.clone();
        let edited = move |setup| Edited { station: Station::new(setup), edit: edit.clone() };
        world.corrupt(id, Rc::new(move |setup| Box::new(edited(setup))));
    }
}

fn holds_all(world: &World, id: NodeId, through: Epoch) -> bool {
    let first = world.roster().map_or(0, |roster| roster.first_epoch);
    (first..=through).all(|epoch| world.node(id).outcome(epoch).is_some())
}

#[test]
fn a_message_for_the_next_epoch_that_comes_a_little_early_is_kept() {
    let mut world = signing(World::new(Plan::of(7, 4)));
    // With a bare quorum, every report is needed everywhere.
    (4..7).for_each(|id| world.crash(id));
    world.set_clock(0, -30);
    world.set_clock(1, 30);
    let epochs = world.run_epochs(6);
    assert_eq!(world.latencies(epochs).missed, 0);
    world.assert_promises_kept();
}

#[test]
fn a_late_share_is_not_taken_for_another_message() {
    let mut world = World::new(Plan::of(7, 4));
    let (mut earlier, replayed) = (None, Rc::new(RefCell::new(0)));
    let count = replayed.clone();
    let liars = world.leaders(0).split_off(4);
    edit_all(&mut world, &liars, move |message| {
        if let Message::Signing(_, Signing::Share { share, .. }) = message
            && let Some(old) = earlier.replace(*share)
        {
            *share = old;
            *count.borrow_mut() += 1;
        }
    });
    let mut world = signing(world);
    // Honest shares come twice: now, and in the middle of the next epoch's signing.
    let copies = Rc::new(RefCell::new(Vec::new()));
    let overheard = copies.clone();
    world.intercept(move |envelope| {
        if let Ok(Message::Signing(_, Signing::Share { .. })) = Message::decode(&envelope.bytes) {
            overheard.borrow_mut().push(envelope.clone());
        }
        Fate::Pass
    });
    let first = world.epoch();
    for _ in 0..8 {
        let late = copies.take();
        assert!(world.run_until(5000, |_| !copies.borrow().is_empty()));
        late.into_iter().for_each(|copy| world.inject(copy.from, copy.to, copy.bytes));
        world.run_epochs(0);
    }
    assert!(*replayed.borrow() > 0);
    assert_eq!(world.latencies(first..world.epoch()).missed, 0);
    world.assert_promises_kept();
}

#[test]
fn an_oversized_signing_request_is_refused_before_any_work() {
    let mut world = signing(World::new(Plan::of(7, 4).link(Link::between_ms(5, 10))));
    let offer = Rc::new(RefCell::new(None));
    let overheard = offer.clone();
    world.intercept(move |envelope| {
        if let Ok(Message::Signing(hearing, Signing::Ready { commitment, .. })) =
            Message::decode(&envelope.bytes)
        {
            overheard.replace(Some((envelope.from, envelope.to, hearing, commitment)));
        }
        Fate::Pass
    });
    assert!(world.run_until(5000, |_| offer.borrow().is_some()));
    let (signer, coordinator, hearing, commitment) = offer.take().unwrap();
    let signers = (0..3000).map(|seat| (seat as u8, commitment)).collect();
    let request = Message::Signing(hearing, Signing::Request { attempt: 0, signers });

    let sent_before = world.node(signer).traffic().messages;
    world.inject(coordinator, signer, request.encode());
    assert_eq!(world.node(signer).metric("basin_offences_total"), 1);
    assert_eq!(world.node(signer).traffic().messages, sent_before);
    world.assert_promises_kept();
}

#[test]
fn limits_on_a_flood_do_not_starve_an_honest_station_that_is_catching_up() {
    let mut world = World::new(Plan::of(9, 4).link(Link::CELLULAR));
    world.form_gang(&[0, 1, 2], Strategy::Flood);
    let mut world = signing(world);
    let through = world.run_epochs(20).end - 1;
    world.restart_on(8, Disk::default());
    let refused_before = world.node(3).metric("basin_offences_total");
    assert!(world.run_until(10_000, |world| holds_all(world, 8, through)));
    assert!(world.node(3).metric("basin_offences_total") > refused_before, "there was no flood");
    world.assert_promises_kept();
}

#[test]
fn catching_up_does_not_stall_on_peers_that_promise_readings_and_send_none() {
    let mut world = World::new(Plan::of(5, 0));
    edit_all(&mut world, &[0, 1], |message| {
        if let Message::Answer(Answer { claims, readings, .. }) = message {
            (*claims, *readings) = (Claims { signed: Mask::MAX, ..*claims }, Vec::new());
        }
    });
    let mut world = signing(world);
    let through = world.run_epochs(300).end - 1;
    let mut disk = world.node(4).disk.clone();
    disk.outcomes.clear();
    world.restart_on(4, disk);
    assert!(world.run_until(30_000, |world| holds_all(world, 4, through)));
    world.assert_promises_kept();
}

/// A longer one would raise the threshold, and a shorter one lower it.
#[test]
fn a_dealers_polynomial_of_the_wrong_length_is_refused() {
    let terms = |threshold| Terms { ceremony: [7; 32], threshold, holders: 30, previous: None };
    let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(0);
    let mut check = |length| Dealing::new(&terms(length), 0, None, &[], rng).check(&terms(16), 0);
    assert!(check(16).is_ok());
    assert_eq!(
        [1, 15, 17, 30].map(|length| check(length).err()),
        [const { Some(Error::Shape) }; 4]
    );
}
