//! Nodes that come back without their past, or with a copy of it.
#![cfg(test)]

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use basin_adversary::sim::{Disk, Fate, NodeId, Plan, Role, World};
use basin_protocol::motion::{Claim, Motion};
use basin_protocol::statement::{Statement, digest};
use basin_protocol::wire::{Message, Signing, Welcome};
use basin_protocol::{Action, Event, Ledger, Machine, Setup, Station, Status};

/// It stamps, loses its disk, and starts with its clock a period behind. The liars' welcomes come
/// first and agree with that clock. It is then shown decides for another level.
fn levels_stamped_in_one_epoch(witnesses: usize, liars: &[NodeId]) -> usize {
    let mut world = World::new(Plan::of(5, witnesses));
    assert!(world.run_until_signing());
    let epoch = world.run_epochs(2).end;
    let witness = world.ids(Role::Witness)[0];
    let levels = Rc::new(RefCell::new(BTreeSet::new()));
    let stamped = levels.clone();
    world.intercept(move |letter| match Message::decode(&letter.bytes) {
        Ok(Message::Stamp {
            motion: Motion { epoch: at, claim: Claim::Level(mm), .. }, ..
        }) if letter.from == witness && at == epoch => {
            stamped.borrow_mut().insert(mm);
            Fate::Pass
        }
        Ok(Message::Answer(_) | Message::Signed { .. }) if letter.to == witness => Fate::Drop,
        _ => Fate::Pass,
    });
    world.run_for_ms(1000);
    let level_mm = world.level_mm(epoch).unwrap();

    world.crash(witness);
    world.set_clock(witness, -(world.plan.period_ms as i64));
    world.restart_on(witness, Disk::default());
    for &liar in liars {
        let welcome = Welcome { epoch: epoch - 1, newer: None, pending: None };
        world.inject(liar, witness, Message::Welcome(Box::new(welcome)).encode());
    }
    let gang = liars.to_vec();
    world.intercept(move |letter| match Message::decode(&letter.bytes) {
        Ok(Message::Welcome(_)) if gang.contains(&letter.from) => Fate::Drop,
        _ => Fate::Pass,
    });
    world.run_for_ms(world.plan.period_ms);
    let motion = Motion { generation: 1, epoch, claim: Claim::Level(level_mm + 1) };
    for id in 0..3 {
        let signature =
            world.node(id).identity.sign(&Statement::Decide(&motion).bytes(world.charter.reach));
        world.inject(id, witness, Message::Decide { motion: motion.clone(), signature }.encode());
    }
    world.run_for_ms(1000);

    world.heal();
    world.run_epochs(2);
    let stamps = world.node(witness).metric("basin_stamps_total");
    world.run_epochs(1);
    assert!(world.node(witness).metric("basin_stamps_total") > stamps, "it must come back");
    levels.take().len()
}

#[test]
fn a_lying_witness_cannot_talk_one_with_no_disk_and_a_slow_clock_into_a_second_stamp() {
    assert_eq!(levels_stamped_in_one_epoch(4, &[8]), 1);
}

#[test]
fn nor_can_lying_stations_a_witness_that_has_no_fellows() {
    assert_eq!(levels_stamped_in_one_epoch(1, &[0, 1]), 1);
}

/// Two images of one station's memory, which are handed the same events and different entropy.
struct Images {
    stations: [Station; 2],
    events: u64,
    commitments: Rc<RefCell<Vec<basin_threshold::Commitment>>>,
}

impl Machine for Images {
    fn handle(&mut self, now_ms: u64, event: Event, ledger: &dyn Ledger) -> Vec<Action> {
        let mut actions = Vec::new();
        for station in &mut self.stations {
            self.events += 1;
            station.stir(&digest("entropy", &self.events));
            actions = station.handle(now_ms, event.clone(), ledger);
            for action in &actions {
                if let Action::Send { bytes, .. } = action
                    && let Ok(Message::Signing(_, Signing::Ready { commitment, .. })) =
                        Message::decode(bytes)
                {
                    self.commitments.borrow_mut().push(commitment);
                }
            }
        }
        actions
    }

    fn wake_at_ms(&self) -> u64 {
        self.stations[1].wake_at_ms()
    }

    fn status(&self) -> Status {
        self.stations[1].status()
    }
}

#[test]
fn two_images_of_one_memory_draw_different_nonces() {
    let mut world = World::new(Plan::of(5, 1));
    assert!(world.run_until_signing());
    let commitments = Rc::new(RefCell::new(Vec::new()));
    let drawn = commitments.clone();
    let program = move |setup: Setup| {
        let copy = Setup {
            charter: setup.charter.clone(),
            identity: setup.identity.clone(),
            contacts: setup.contacts.clone(),
            saved: setup.saved.clone(),
            seed: setup.seed.clone(),
            ..setup
        };
        let stations = [copy, setup].map(Station::new);
        Box::new(Images { stations, events: 0, commitments: drawn.clone() }) as Box<dyn Machine>
    };
    world.corrupt(world.leaders(0)[1], Rc::new(program));
    world.run_epochs(4);
    let commitments = commitments.take();
    assert!(commitments.len() >= 4);
    assert_eq!(BTreeSet::from_iter(&commitments).len(), commitments.len());
}
