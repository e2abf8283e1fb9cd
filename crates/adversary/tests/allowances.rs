//! A signer gives a coordinator only so many shares. Liars try to make the one honest coordinator
//! use them up, on a timely network, by spoiling its opening as cheaply as they can.
#![cfg(test)]

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use basin_adversary::sim::{Fate, NodeId, Plan, World};
use basin_protocol::seats::Seat;
use basin_protocol::wire::{Message, Signing, Step};
use basin_reading::Quorum;

/// Who spoils which attempt, and how long each share takes.
struct Sabotage {
    /// In the order in which they are spent.
    liars: Vec<NodeId>,
    saboteurs: BTreeMap<u8, NodeId>,
    asked: BTreeMap<NodeId, BTreeSet<u8>>,
    slow_ms: u64,
}

impl Sabotage {
    /// A liar that has spoiled an attempt already spoils this one for nothing.
    fn note_request(&mut self, attempt: u8, seats: impl Iterator<Item = Seat>) {
        let ids: Vec<_> = seats.map(NodeId::from).collect();
        let saboteur = self.saboteurs.values().chain(&self.liars).find(|id| ids.contains(id));
        self.saboteurs.extend(saboteur.copied().map(|id| (attempt, id)));
        for id in ids {
            self.asked.entry(id).or_default().insert(attempt);
        }
    }

    /// Those who have been asked most are the first to be free again. When only the failed leader
    /// is left, one honest signer is too slow to be waited for, so that the leader is asked too.
    fn fate_of_share(&self, from: NodeId, attempt: u8) -> Fate {
        let times_asked = |id: &NodeId| self.asked[id].len();
        let is_in = |id: &&NodeId| self.asked[id].contains(&attempt) && !self.liars.contains(id);
        let least_asked = self.asked.keys().filter(is_in).min_by_key(|id| times_asked(id));
        let spent = self.saboteurs.values().collect::<BTreeSet<_>>().len();
        if self.saboteurs.get(&attempt) == Some(&from) {
            Fate::Drop
        } else if spent + 1 == self.liars.len() && least_asked == Some(&from) {
            Fate::DelayMs(self.slow_ms)
        } else if self.asked.keys().any(|id| times_asked(id) > times_asked(&from)) {
            Fate::DelayMs(10)
        } else {
            Fate::Pass
        }
    }
}

/// The liars are the next leaders, and propose nothing. They are spent from the `favourite` on.
///
/// A certificate that they reveal during the flood makes everybody ready at once, `ready_at` Δ after
/// the tick. Here only the offers are made then, and the signing still has to wait for the flood.
fn is_on_time(stations: usize, favourite: usize, ready_at: Option<u64>) -> bool {
    let mut world = World::new(Plan::of(stations, 4));
    assert!(world.run_until_signing());
    world.run_epochs(1);
    let mut liars = world.leaders(0);
    let coordinator = liars.split_off(world.roster().unwrap().quorum().max_faulty())[0];
    liars.rotate_left(favourite);
    let (epoch, delta_ms) = (world.epoch(), world.plan.delta_ms);
    let (saboteurs, asked) = Default::default();
    let mut sabotage = Sabotage { liars, saboteurs, asked, slow_ms: delta_ms * 2 / 3 };
    let offers = Rc::new(RefCell::new(Vec::new()));
    let enlisted = Rc::clone(&offers);
    world.intercept(move |letter| match Message::decode(&letter.bytes).unwrap() {
        Message::Epoch { step: Step::Proposal(_), .. } => Fate::Drop,
        Message::Signing(_, Signing::Request { .. }) if letter.from != coordinator => Fate::Drop,
        Message::Signing(hearing, Signing::Enlist(nonces)) if letter.to == coordinator => {
            let ready = Signing::Ready { commitment: nonces[0], wants_permit: false };
            enlisted.borrow_mut().push((letter.from, Message::Signing(hearing, ready)));
            Fate::Pass
        }
        Message::Signing(_, Signing::Request { attempt, signers }) => {
            sabotage.note_request(attempt, signers.iter().map(|(seat, _)| *seat));
            Fate::Pass
        }
        Message::Signing(_, Signing::Share { attempt, .. }) if letter.to == coordinator => {
            sabotage.fate_of_share(letter.from, attempt)
        }
        _ => Fate::Pass,
    });
    if let Some(deltas) = ready_at {
        world.run_to_ms(world.charter.schedule.tick_ms(epoch) + deltas * delta_ms);
        for (from, ready) in offers.take() {
            world.inject(from, coordinator, ready.encode());
        }
    }
    world.run_to_ms(world.charter.schedule.tick_ms(epoch + 1));
    world.latency_ms(epoch).is_some()
}

#[track_caller]
fn assert_always_on_time(stations: usize, ready_at: Option<u64>) {
    let favourites = 0..Quorum::of(stations).max_faulty();
    let late: Vec<_> = favourites.filter(|it| !is_on_time(stations, *it, ready_at)).collect();
    assert!(late.is_empty(), "late with the favourites {late:?}");
}

/// Without its leader this reach has 15 signers, and only four attempts have enough of them.
#[test]
fn an_opening_that_one_liar_can_spoil_does_not_use_up_the_shares() {
    assert_always_on_time(16, None);
}

#[test]
fn nor_does_one_that_is_interrupted_after_three_attempts() {
    assert_always_on_time(30, Some(13));
}

#[test]
fn nor_after_five() {
    assert_always_on_time(30, Some(15));
}
