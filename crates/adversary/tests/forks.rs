//! Twins, and a network that does as they wish, try for two successors or for two rosters that both
//! sign one epoch, or of which one signs what the other marks missed. Each side has a quorum but for
//! one teller, the *bridge*, which both need.
#![cfg(test)]

use std::cell::RefCell;
use std::rc::Rc;

use basin_adversary::sim::{Fate, NodeId, Plan, Role, World};
use basin_protocol::election::{Calendar, Message as Poll};
use basin_protocol::generation::SignedGeneration;
use basin_protocol::keeper::SignedOrder;
use basin_protocol::motion::{Motion, Resolution, Topic};
use basin_protocol::wire::{Ask, Claims, Doubt, Message, Window};

const PATIENCE_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Place {
    Left,
    Right,
    Bridge,
}

/// What the liars have seen on the wire, delivered or not.
#[derive(Default)]
struct Seen {
    nominations: Vec<(Place, Motion)>,
    seconded_by_bridge: Vec<Motion>,
    elections: Vec<(Place, Resolution)>,
    generations: Vec<SignedGeneration>,
    /// Of the last answer.
    claims: Option<Claims>,
}

struct Split {
    world: World,
    right: Vec<NodeId>,
    bridge: NodeId,
    seen: Rc<RefCell<Seen>>,
}

impl Split {
    /// Six stations. The younger twin of each liar joins `right`, and so does any later node.
    fn new(witnesses: usize, liars: &[NodeId], right: &[NodeId], bridge: NodeId) -> Self {
        let mut world = World::new(Plan::of(6, witnesses));
        assert!(world.run_until_signing());
        let twins: Vec<_> = liars.iter().map(|liar| world.twin(*liar)).collect();
        let right = [right, &twins].concat();
        right.iter().for_each(|id| world.shift_gauge(*id, 200));
        world.run_epochs(3);
        Self { world, right, bridge, seen: Rc::default() }
    }

    /// Two lying stations and a lying witness. Each side has two honest stations and a witness.
    fn with_witnesses() -> Self {
        Self::new(4, &[4, 5, 9], &[2, 3, 8], 7)
    }

    fn recruit(&mut self, role: Role) -> NodeId {
        let id = self.world.add_node(role);
        self.right.push(id);
        id
    }

    /// From now on nothing crosses between the sides, and the bridge exchanges with each what
    /// `passes` (from, to, message). Nothing within a side is signed unless it `passes` too.
    fn route(&mut self, passes: impl Fn(Place, Place, &Message) -> bool + 'static) {
        let (right, bridge, seen) = (self.right.clone(), self.bridge, self.seen.clone());
        let place = move |id| match right.contains(&id) {
            _ if id == bridge => Place::Bridge,
            true => Place::Right,
            false => Place::Left,
        };
        self.world.heal_network();
        self.world.intercept(move |letter| {
            let (from, to) = (place(letter.from), place(letter.to));
            let message = Message::decode(&letter.bytes).unwrap();
            seen.borrow_mut().note(from, &message);
            let is_routed = from == to || [from, to].contains(&Place::Bridge);
            if is_routed && passes(from, to, &message) { Fate::Pass } else { Fate::Drop }
        });
    }

    fn order(&mut self, order: &SignedOrder, stations: &[NodeId]) {
        stations.iter().for_each(|id| drop(self.world.order(*id, order.to_bytes())));
    }

    #[track_caller]
    fn run_until<T>(&mut self, find: impl Fn(&Seen) -> Option<T>) -> T {
        assert!(self.world.run_until(PATIENCE_MS, |_| find(&self.seen.borrow()).is_some()));
        find(&self.seen.borrow()).unwrap()
    }

    fn show_bridge(&mut self, election: Resolution) {
        self.world.inject(5, self.bridge, Message::from(Poll::Elected(election)).encode());
    }
}

impl Seen {
    fn note(&mut self, from: Place, message: &Message) {
        match (poll_step(message), message) {
            (Some(Poll::Nominate { motion, .. }), _) => {
                self.nominations.push((from, motion.clone()));
            }
            (Some(Poll::Second { nominated, .. }), _) if from == Place::Bridge => {
                self.seconded_by_bridge.push(nominated.motion.clone());
            }
            (_, Message::Stamp { motion, decides: Some(decides), .. })
                if motion.successor().is_some() =>
            {
                let (motion, decides) = (motion.clone(), decides.clone());
                self.elections.push((from, Resolution { motion, decides }));
            }
            (_, Message::Answer(answer)) => self.claims = Some(answer.claims),
            (_, Message::Generation(signed)) => self.generations.push((**signed).clone()),
            _ => {}
        }
    }

    fn election_at(&self, place: Place) -> Option<Resolution> {
        self.elections.iter().find(|(at, _)| *at == place).map(|(_, it)| it.clone())
    }
}

fn poll_step(message: &Message) -> Option<&Poll> {
    let Message::Election(step) = message else { return None };
    Some(step)
}

fn signs_a_successor(message: &Message) -> bool {
    matches!(message, Message::Signing(hearing, _) if hearing.slot.topic != Topic::Reading)
}

/// Whether the receiver could learn of an election from it.
fn tells_of_an_election(message: &Message) -> bool {
    match message {
        Message::Decide { motion, .. } => motion.successor().is_some(),
        Message::Permit(proof) => proof.resolution.motion.successor().is_some(),
        Message::Welcome(_) | Message::Generation(_) => true,
        _ => matches!(poll_step(message), Some(Poll::Decide { .. } | Poll::Elected(_))),
    }
}

fn is_about_a_successor(message: &Message) -> bool {
    match message {
        Message::Decide { motion, .. } | Message::Stamp { motion, .. } => {
            motion.successor().is_some()
        }
        Message::Keeper(_) | Message::Election(_) => true,
        _ => signs_a_successor(message) || tells_of_an_election(message),
    }
}

/// The left elects a successor with the bridge's second, and gets the bridge's stamp too if
/// `stamped`. It signs nothing. The bridge then hears only the right, which makes a rival.
fn elect_and_hide(stamped: bool) -> (Split, Resolution) {
    let mut split = Split::with_witnesses();
    let incoming = split.world.add_node(Role::Station);
    let order = split.world.swap_order(0, incoming);
    split.route(move |from, to, message| match (from, to) {
        (Place::Bridge, Place::Right) | (Place::Right, Place::Bridge) => false,
        (_, Place::Bridge) => stamped || !tells_of_an_election(message),
        _ => !signs_a_successor(message),
    });
    split.order(&order, &[0, 1]);
    let hidden =
        split.run_until(|seen| seen.election_at(if stamped { Place::Bridge } else { Place::Left }));
    split.world.run_for_ms(100);
    split.route(|from, to, message| match (from, to) {
        (Place::Bridge, Place::Left) | (Place::Left, Place::Bridge) => false,
        (Place::Bridge, _) => !tells_of_an_election(message),
        _ => !signs_a_successor(message),
    });
    split.order(&order, &[2, 3]);
    (split, hidden)
}

#[test]
fn a_hidden_permit_leaves_no_room_for_a_rival() {
    let (mut split, hidden) = elect_and_hide(true);
    assert_eq!(split.world.history.permitted.last(), Some(&hidden.motion));
    let rival = split.run_until(|seen| {
        seen.nominations.iter().find(|(at, _)| *at == Place::Right).map(|(_, it)| it.clone())
    });
    assert_ne!(rival.claim, hidden.motion.claim);
    split.world.run_epochs(3);
    split.world.assert_promises_kept();
    let second = split.world.history.rosters.iter().find(|it| it.roster.generation == 2);
    assert_eq!(second.unwrap().roster, hidden.motion.successor().unwrap().roster);
}

#[test]
fn a_hidden_election_gets_no_stamp_from_a_teller_that_has_seconded_its_rival() {
    let (mut split, hidden) = elect_and_hide(false);
    let is_rival = |motion: &&Motion| motion.claim != hidden.motion.claim;
    let rival = split.run_until(|seen| seen.seconded_by_bridge.iter().find(is_rival).cloned());
    split.show_bridge(hidden);
    split.world.run_epochs(1);
    split.world.assert_promises_kept();
    assert!(split.world.history.permitted.contains(&rival));
}

/// The hidden one comes too late in its epoch to be stamped before the tick, so the rival's waits too.
#[test]
fn nor_does_it_get_one_in_the_next_epoch() {
    let (mut split, hidden) = elect_and_hide(false);
    let is_rival = |motion: &&Motion| motion.claim != hidden.motion.claim;
    let rival = split.run_until(|seen| seen.seconded_by_bridge.iter().find(is_rival).cloned());
    split.route(|from, to, message| match (from, to) {
        (Place::Bridge, _) | (_, Place::Bridge) => !tells_of_an_election(message),
        _ => !signs_a_successor(message),
    });
    split.show_bridge(hidden);
    let election = split.run_until(|seen| seen.election_at(Place::Right));
    split.world.run_epochs(0);
    split.world.run_for_ms(100);
    split.show_bridge(election);
    split.world.run_epochs(0);
    split.world.assert_promises_kept();
    assert!(split.world.history.permitted.contains(&rival));
}

/// The right elects a successor whose readings need neither the bridge nor anybody on the left. The
/// bridge goes on helping the left with its readings, and is not told. Returns the newcomer too.
fn elect_behind_the_bridge(
    split: &mut Split,
    role: Role,
    outgoing: NodeId,
) -> (Resolution, NodeId) {
    let incoming = split.recruit(role);
    let order = split.world.swap_order(outgoing, incoming);
    split.route(|from, to, message| match (from, to) {
        (Place::Bridge, Place::Left) | (Place::Left, Place::Bridge) => {
            !is_about_a_successor(message)
        }
        (Place::Right, Place::Bridge) if tells_of_an_election(message) => false,
        // Past epochs are not at issue, so the right may catch up with them.
        _ if matches!(message, Message::Ask(_) | Message::Answer(_)) => true,
        _ => from == to || is_about_a_successor(message),
    });
    split.order(&order, &[3]);
    (split.run_until(|seen| seen.election_at(Place::Right)), incoming)
}

/// The bridge learns of the election only `late_ms` into the successor's first epoch.
fn hand_over_behind_the_bridge(mut split: Split, role: Role, outgoing: NodeId, late_ms: i64) {
    let (election, incoming) = elect_behind_the_bridge(&mut split, role, outgoing);
    let (first, schedule) = (split.world.epoch() + 1, split.world.charter.schedule);
    split.world.run_to_ms(schedule.tick_ms(first).saturating_add_signed(late_ms));
    assert!(late_ms < 1000 || split.world.level_mm(first).is_some(), "the left has its reading");
    split.show_bridge(election);
    split.world.run_to_ms(schedule.deadline_ms(first));
    let mut world = split.world;
    world.assert_promises_kept();
    assert!(world.readings(first).len() <= 1 && world.is_in_force(incoming));
}

#[test]
fn an_outgoing_and_an_incoming_witness_do_not_stamp_one_epoch() {
    for late_ms in [-1, 1, 2000] {
        hand_over_behind_the_bridge(Split::with_witnesses(), Role::Witness, 6, late_ms);
    }
}

#[test]
fn without_witnesses_an_outgoing_and_an_incoming_station_do_not_decide_one_epoch() {
    for late_ms in [-1, 1, 2000] {
        hand_over_behind_the_bridge(Split::new(0, &[5], &[3, 4], 2), Role::Station, 0, late_ms);
    }
}

/// The bridge stamps a swap of witnesses, and never hears that it is signed. It is shown the
/// generation after that, whose days are yet to begin, and drops its lock as spent.
#[test]
fn a_witness_that_skips_a_generation_stamps_no_reading_of_the_one_before() {
    let mut split = Split::with_witnesses();
    let newcomer = split.recruit(Role::Station);
    let (election, incoming) = elect_behind_the_bridge(&mut split, Role::Witness, 6);
    split.show_bridge(election);
    split.world.run_epochs(3);
    assert!(split.world.is_in_force(incoming));
    split.order(&split.world.swap_order(0, newcomer), &[3]);
    let third = split
        .run_until(|seen| seen.generations.iter().find(|it| it.generation.number() == 3).cloned());
    let epoch = split.world.epoch();
    assert!(epoch < third.generation.roster.from_epoch && split.world.level_mm(epoch).is_some());
    split.world.inject(5, split.bridge, Message::Generation(Box::new(third)).encode());
    split.world.run_epochs(1);
    split.world.assert_promises_kept();
    assert_eq!(split.world.readings(epoch).len(), 1);
}

/// The bridge is not yet bound by the late election when it stamps it, and the left's decides are slow.
#[test]
fn a_witness_that_stamps_a_late_swap_of_witnesses_stamps_no_reading_after_it() {
    let mut split = Split::with_witnesses();
    let (election, incoming) = elect_behind_the_bridge(&mut split, Role::Witness, 6);
    let (first, bridge) = (split.world.run_epochs(0).start, split.bridge);
    let slow_ms = Calendar::of(&split.world.charter).shown_by_ms(first);
    split.world.intercept_until(slow_ms, move |letter| match Message::decode(&letter.bytes) {
        Ok(Message::Decide { .. }) if letter.to == bridge => {
            Fate::DelayMs(slow_ms - letter.sent_ms)
        }
        _ => Fate::Pass,
    });
    split.world.run_for_ms(1);
    split.show_bridge(election);
    split.world.run_epochs(0);
    split.world.assert_promises_kept();
    assert!(split.world.readings(first).len() == 1 && split.world.is_in_force(incoming));
}

/// The bridge stamps the left's reading. It is then shown the election of the poll before, or of that
/// epoch's own, and its clock runs ahead: to it the epoch is over, and to the new witnesses not.
#[test]
fn a_witness_whose_clock_is_ahead_hands_over_no_epoch_that_it_has_stamped() {
    for polls_later in [0, 1] {
        let mut split = Split::with_witnesses();
        let (election, _) = elect_behind_the_bridge(&mut split, Role::Witness, 6);
        let (first, poll) = (election.motion.epoch + 1, election.motion.epoch + polls_later);
        assert!(split.world.run_until(PATIENCE_MS, |world| world.level_mm(first).is_some()));
        let (_, election) = split.run_until(|seen| {
            seen.elections.iter().find(|(_, it)| it.motion.epoch == poll).cloned()
        });
        assert_eq!(split.world.epoch(), first);
        split.show_bridge(election);
        split.world.set_clock(split.bridge, split.world.plan.period_ms as i64);
        split.world.run_epochs(0);
        let generation = split.world.generation();
        split.world.assert_promises_kept();
        assert_eq!((split.world.readings(first).len(), generation), (1, 1 + polls_later));
    }
}

/// Two witnesses are replaced while a station is cut off, and a third misses an epoch. Those three
/// are a majority of the station's roster, and their answers reach it where the new rosters do not.
#[test]
fn a_station_that_is_two_swaps_behind_takes_no_closing_from_a_witness_that_is_ahead() {
    let mut world = World::new(Plan::of(6, 4));
    assert!(world.run_until_signing());
    world.run_epochs(2);
    world.intercept(|letter| match Message::decode(&letter.bytes) {
        Ok(Message::Generation(_) | Message::Welcome(_)) if letter.to == 0 => Fate::Drop,
        _ => Fate::Pass,
    });
    for outgoing in [9, 8] {
        let incoming = world.add_node(Role::Witness);
        world.isolate(&[0]);
        world.isolate(&[outgoing]);
        assert!(world.swap(outgoing, incoming, 2 * PATIENCE_MS).is_some());
    }
    world.run_epochs(2);
    world.isolate(&[7]);
    let epoch = world.run_epochs(1).start;
    assert!(world.level_mm(epoch).is_some());
    world.mend(&[0], &[7, 8, 9]);
    world.run_epochs(2);
    assert!(world.node(0).outcome(epoch - 1).is_some(), "it has heard the third");
    world.assert_promises_kept();
}

/// No witness lies. The bridge stamps a swap of witnesses, and is then left with the outgoing one.
/// Two closings leave the old witnesses no majority, but the new have one without them.
#[test]
fn a_witness_closes_no_epoch_that_it_may_have_handed_over() {
    let mut split = Split::new(4, &[4, 5], &[2, 3, 8, 9], 7);
    let (election, incoming) = elect_behind_the_bridge(&mut split, Role::Witness, 6);
    split.show_bridge(election);
    assert!(split.world.run_until(PATIENCE_MS, |world| world.is_in_force(incoming)));
    split.route(|from, to, _| from == to || ![from, to].contains(&Place::Right));
    let first = split.world.run_epochs(4).start;
    assert!(split.world.level_mm(first).is_some());
    split.world.assert_promises_kept();
}

/// The left is cut off with the outgoing witness. The bridge misses an epoch of the new roster, and
/// liars carry its signed closing over, to have the left try that epoch.
#[test]
fn a_closing_among_the_new_witnesses_is_no_ground_for_a_trial_among_the_old() {
    let mut split = Split::new(4, &[4, 5], &[2, 3, 8, 9], 7);
    let incoming = split.recruit(Role::Witness);
    split.route(|from, to, _| from == to || ![from, to].contains(&Place::Left));
    split.order(&split.world.swap_order(6, incoming), &[3]);
    assert!(split.world.run_until(PATIENCE_MS, |world| world.is_in_force(incoming)));
    split.world.run_epochs(2);
    split.route(|from, to, message| match message {
        Message::Decide { .. } if from == Place::Left => false,
        _ => from == to,
    });
    let epoch = split.world.run_epochs(1).start;
    assert!(split.world.level_mm(epoch).is_some());
    let (window, epochs) = (Window::of(epoch), Window::bit(epoch));
    let ask = Ask { generation: 1, window, wanted: epochs, with_readings: false };
    let closings = [(0, 6), (1, split.bridge)].map(|(seat, witness)| {
        split.seen.borrow_mut().claims = None;
        split.world.inject(5, witness, Message::Ask(ask).encode());
        let Claims { refused, closing, .. } = split.seen.borrow().claims.unwrap();
        assert_ne!(refused & epochs, 0, "witness {witness}");
        (seat, refused, closing.unwrap())
    });
    let doubt = Message::Doubt(Doubt { window, epochs, closings: closings.to_vec() });
    split.world.inject(5, 0, doubt.encode());
    split.world.run_epochs(3);
    split.world.assert_promises_kept();
}
