//! Liars hold a permit that no honest station has seen, and show it at the worst moment.
#![cfg(test)]

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use basin_adversary::sim::{Disk, Fate, Link, NodeId, Plan, Role, World};
use basin_protocol::motion::{Motion, PermitProof, Resolution};
use basin_protocol::statement::Statement;
use basin_protocol::tally::Endorsements;
use basin_protocol::wire::{Answer, Claims, Doubt, Mask, Message, Window};
use basin_reading::{Epoch, Outcome, Roster, Signature};

const STATIONS: usize = 6;
const HONEST: [NodeId; 4] = [0, 1, 2, 3];
const LIARS: [NodeId; 2] = [4, 5];
const ABSENT_WITNESS: NodeId = 8;
const LYING_WITNESS: NodeId = 9;

struct Plot {
    world: World,
    epoch: Epoch,
    permit: PermitProof,
}

fn sign(world: &World, signer: NodeId, statement: Statement) -> Signature {
    world.node(signer).identity.sign(&statement.bytes(world.charter.reach))
}

/// Runs one epoch that every station decides, but of which only the liars can make a permit. With
/// witnesses: two stamp, one is cut off, and the fourth keeps its stamp to the liars.
fn hide_a_permit(witnesses: usize) -> Plot {
    let mut world = World::new(Plan::of(STATIONS, witnesses));
    assert!(world.run_until_signing());
    let epoch = world.run_epochs(2).end;
    let decides = Rc::new(RefCell::new(BTreeMap::<NodeId, (Motion, Signature)>::new()));
    let overheard = decides.clone();
    world.intercept(move |letter| match Message::decode(&letter.bytes) {
        Ok(Message::Decide { motion, signature }) if motion.epoch == epoch => {
            overheard.borrow_mut().insert(letter.from, (motion, signature));
            if [6, 7].contains(&letter.to) { Fate::Pass } else { Fate::Drop }
        }
        // The liars' answers are written by the test.
        Ok(Message::Answer(_)) if LIARS.contains(&letter.from) || letter.from == LYING_WITNESS => {
            Fate::Drop
        }
        Ok(Message::Doubt(_) | Message::Exhibit { .. }) if LIARS.contains(&letter.to) => Fate::Drop,
        _ => Fate::Pass,
    });
    world.run_epochs(1);
    assert!(world.readings(epoch).is_empty());
    let liars = LIARS.into_iter().chain((witnesses > 0).then_some(LYING_WITNESS));
    liars.for_each(|id| world.node_mut(id).honest = false);

    let decides = decides.borrow();
    let motion = decides[&0].0.clone();
    let decides = Endorsements(HONEST.map(|id| (id as u8, decides[&id].1)).into());
    let stampers = (STATIONS..STATIONS + witnesses).filter(|id| *id != ABSENT_WITNESS);
    let stamp = |id| ((id - STATIONS) as u8, sign(&world, id, Statement::Stamp(&motion)));
    let stamps = Endorsements(stampers.map(stamp).collect());
    Plot {
        world,
        epoch,
        permit: PermitProof { resolution: Resolution { motion, decides }, stamps },
    }
}

impl Plot {
    /// The liars keep telling stations 2 and 3 that they have given the epoch up.
    fn deny_for_ms(&mut self, duration_ms: u64) {
        let (window, bit): (_, Mask) = (Window::of(self.epoch), Window::bit(self.epoch));
        let liars: Vec<_> =
            (0..self.world.nodes().len()).filter(|id| !self.world.node(*id).honest).collect();
        for _ in 0..duration_ms / 50 {
            for (from, to) in liars.iter().flat_map(|from| [(*from, 2), (*from, 3)]) {
                let closed = Statement::closed(window, bit, self.world.roster().unwrap());
                let closing = Some(sign(&self.world, from, closed));
                let claims = Claims { refused: bit, clear: bit, closing, ..Claims::default() };
                let answer = Answer { window, claims, readings: Vec::new() };
                self.world.inject(from, to, Message::Answer(answer).encode());
            }
            self.world.run_for_ms(50);
        }
    }

    /// Shows the permit to stations 0 and 1, with so many of the liars' signatures.
    fn reveal(&mut self, signatures: usize) {
        let endorse =
            |id: &NodeId| (*id as u8, sign(&self.world, *id, Statement::Exhibit(self.epoch)));
        let chain = Endorsements(LIARS[..signatures].iter().map(endorse).collect());
        let exhibit = Message::Exhibit { permit: self.permit.clone(), chain }.encode();
        [0, 1].into_iter().for_each(|to| self.world.inject(LIARS[0], to, exhibit.clone()));
        LIARS
            .into_iter()
            .for_each(|to| self.world.inject(0, to, Message::Permit(self.permit.clone()).encode()));
    }
}

fn assert_signed_everywhere_or_nowhere(witnesses: usize) {
    let (mut signed, mut missed) = (0, 0);
    for (reveal_ms, signatures) in
        (0..2400).step_by(100).flat_map(|ms| [(ms, 0), (ms, LIARS.len())])
    {
        let mut plot = hide_a_permit(witnesses);
        plot.deny_for_ms(reveal_ms);
        plot.reveal(signatures);
        plot.deny_for_ms(3 * plot.world.plan.period_ms);
        let breaches = plot.world.breaches();
        assert!(breaches.is_empty(), "{}", breaches[0]);
        let outcomes = HONEST.map(|id| plot.world.node(id).outcome(plot.epoch));
        let said_missed = plot.world.history.epochs[&plot.epoch]
            .served
            .iter()
            .any(|served| served.outcome == Outcome::Missed && HONEST.contains(&served.node));
        let case = format!("shown after {reveal_ms} ms with {signatures} signatures: {outcomes:?}");
        assert!(outcomes.iter().all(Option::is_some), "{case}");
        assert_eq!(said_missed, plot.world.readings(plot.epoch).is_empty(), "{case}");
        *if said_missed { &mut missed } else { &mut signed } += 1;
    }
    assert!(signed > 0 && missed > 0, "the sweep must cross the trial's end");
}

#[test]
fn a_lying_witness_and_an_absent_one_get_no_false_missed() {
    assert_signed_everywhere_or_nowhere(4);
}

#[test]
fn without_witnesses_a_late_permit_does_not_part_the_stations() {
    assert_signed_everywhere_or_nowhere(0);
}

/// Stations 0 and 1 take the permit and try the epoch while the other two are cut off. Once the
/// network has healed, the liars call a trial at those two, and deny that there is a permit.
#[test]
fn a_trial_after_healing_is_shown_the_permit_of_an_earlier_one() {
    let mut plot = hide_a_permit(0);
    plot.world.isolate(&[2, 3]);
    LIARS.into_iter().for_each(|id| plot.world.crash(id));
    let (window, epochs) = (Window::of(plot.epoch), Window::bit(plot.epoch));
    let doubt = Message::Doubt(Doubt { window, epochs, closings: Vec::new() }).encode();
    plot.reveal(0);
    [0, 1].into_iter().for_each(|to| plot.world.inject(LIARS[0], to, doubt.clone()));
    plot.world.run_epochs(3);
    plot.world.heal_network();
    [2, 3].into_iter().for_each(|to| plot.world.inject(LIARS[0], to, doubt.clone()));
    plot.deny_for_ms(3 * plot.world.plan.period_ms);
    let outcomes = HONEST.map(|id| plot.world.node(id).outcome(plot.epoch));
    assert!(outcomes.iter().all(|it| matches!(it, Some(Outcome::Signed { .. }))), "{outcomes:?}");
}

/// One signer is cut off and the other has lost its disk. The third station was down.
#[test]
fn an_empty_disk_does_not_deny_a_reading_during_a_short_partition() {
    let mut world = World::new(Plan::of(3, 0));
    assert!(world.run_until_signing());
    world.run_epochs(1);
    world.crash(1);
    let epoch = world.run_epochs(2).start;
    assert!(world.level_mm(epoch).is_some());
    world.isolate(&[2]);
    world.restart_on(0, Disk::default());
    world.start(1);
    world.run_epochs(2);
    assert_eq!(world.node(0).outcome(epoch), None);
    world.assert_promises_kept();
}

#[test]
fn a_station_that_gave_no_share_still_remembers_an_unsigned_permit_after_a_restart() {
    let mut world = World::new(Plan::of(4, 4));
    assert!(world.run_until_signing());
    world.run_epochs(0);
    world.intercept(|letter| match Message::decode(&letter.bytes) {
        Ok(Message::Signing(..)) => Fate::Drop,
        _ => Fate::Pass,
    });
    world.run_epochs(1);
    world.run_for_ms(1);
    world.isolate(&[0]);
    world.restart(0);
    world.run_for_ms(world.plan.delta_ms);
    assert_eq!(world.node(0).metric("basin_unsigned_permits"), 1);
}

/// On a local network only a permit shown in the round's very last millisecond would need the next.
#[test]
fn a_permit_shown_at_the_end_of_the_liars_last_round_reaches_all() {
    let hop_ms = 60;
    for reveal_ms in (0..2400).step_by(50) {
        let mut plot = hide_a_permit(4);
        plot.world.set_all_links(Link::between_ms(hop_ms, hop_ms));
        plot.deny_for_ms(reveal_ms);
        plot.reveal(LIARS.len());
        plot.deny_for_ms(3 * plot.world.plan.period_ms);
        let breaches = plot.world.breaches();
        assert!(breaches.is_empty(), "shown after {reveal_ms} ms: {}", breaches[0]);
    }
}

/// Stations change witnesses at slightly different times, and liars can bring a doubt in between.
#[test]
fn closings_among_either_witnesses_open_a_trial_around_their_swap() {
    let mut world = World::new(Plan::of(6, 4));
    assert!(world.run_until_signing());
    world.intercept(|letter| match Message::decode(&letter.bytes) {
        Ok(Message::Decide { motion, .. }) if motion.successor().is_none() => Fate::Drop,
        Ok(Message::Answer(_)) => Fate::Drop,
        _ => Fate::Pass,
    });
    let (mut unsettled, old) = (world.run_epochs(3), world.roster().unwrap().clone());
    let (witnesses, incoming) = (world.ids(Role::Witness), world.add_node(Role::Witness));
    let mut opens_a_trial = |world: &mut World, among: &Roster| {
        let epoch = unsettled.next().unwrap();
        let (window, epochs) = (Window::of(epoch), Window::bit(epoch));
        let closed = Statement::closed(window, epochs, among);
        let closing = |seat| (seat, epochs, sign(world, witnesses[usize::from(seat)], closed));
        let doubt = Message::Doubt(Doubt { window, epochs, closings: [1, 2].map(closing).into() });
        let before = world.node(0).metric("basin_trials_total");
        world.inject(5, 0, doubt.encode());
        world.node(0).metric("basin_trials_total") > before
    };
    let mut new = old.clone();
    new.witnesses[0] = world.node(incoming).member.clone();
    assert!(!opens_a_trial(&mut world, &new));
    world.hand_in(&world.swap_order(witnesses[0], incoming));
    let is_locked = |world: &World| world.node(0).disk.values.keys().any(|it| it.0 == "election");
    assert!(world.run_until(60_000, is_locked));
    assert!(opens_a_trial(&mut world, &new));
    world.run_epochs(0);
    assert!(world.is_in_force(incoming) && opens_a_trial(&mut world, &old));
}
