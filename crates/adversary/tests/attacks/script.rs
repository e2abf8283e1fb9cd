//! What the attacks have in common: gangs, a tap on the wire, and signing in a liar's name.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use basin_adversary::liar::Strategy;
use basin_adversary::sim::{Disk, Fate, Lie, NodeId, Plan, Role, World};
use basin_protocol::agreement::Step;
use basin_protocol::consensus::Settled;
use basin_protocol::history::{self, Outcomes};
use basin_protocol::roster::KnownRoster;
use basin_protocol::statement::{Signatures, Statement};
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToWitness};
use basin_reading::{Epoch, Outcome, Quorum};

/// The smallest even reach in which liars alone have the median when two honest stations are out.
pub const SMALL: usize = 8;
/// The contract's limit on a swap, and on a repair that others obstruct.
pub const MINUTE_MS: u64 = 60_000;

/// The most stations that may lie, and so many witnesses.
pub fn front(world: &World, witnesses: usize) -> Vec<NodeId> {
    let stations = 0..Quorum::of(world.plan.stations).max_faulty();
    stations.chain(world.ids(Role::Witness).into_iter().take(witnesses)).collect()
}

pub fn signing(plan: Plan) -> World {
    let mut world = World::new(plan);
    assert!(world.run_until_signing(), "no first reading");
    world
}

/// Runs to the tick of the reach's first epoch.
pub fn found(world: &mut World) -> Epoch {
    assert!(world.run_until(90_000, |world| world.first_epoch().is_some()), "no key");
    let first = world.first_epoch().expect("there is a key");
    world.run_to_ms(tick_ms(world, first));
    first
}

/// The [`front`] lies from the start, with gauges a metre high. It stops at the first reading.
pub fn infested(plan: Plan, strategy: Strategy, lying_witnesses: usize) -> (World, Vec<NodeId>) {
    let mut world = World::new(plan);
    let liars = front(&world, lying_witnesses);
    liars.iter().for_each(|&id| world.shift_gauge(id, 1000));
    world.form_gang(&liars, strategy);
    assert!(world.run_until_signing(), "{strategy}: no first reading");
    (world, liars)
}

/// These run the honest code, but count as liars, for whom the script withholds and speaks.
pub fn suborn(world: &mut World, liars: &[NodeId]) {
    world.enlist(liars, Lie::Twins);
}

/// They send the honest nothing of their own until the network is healed.
pub fn gag(world: &mut World, liars: &[NodeId]) {
    let liars = liars.to_vec();
    drop_where(world, move |from, to, _| liars.contains(&from) && !liars.contains(&to));
}

pub fn everybody_honest(world: &World) -> Vec<NodeId> {
    [world.honest(Role::Station), world.honest(Role::Witness)].concat()
}

pub fn tick_ms(world: &World, epoch: Epoch) -> u64 {
    world.charter.schedule.tick_ms(epoch)
}

pub fn empty_disk(world: &mut World, id: NodeId) {
    world.restart_on(id, Disk::default());
}

/// Runs through these epochs. None is excused, whatever the judge would say of it.
#[track_caller]
pub fn assert_on_time(world: &mut World, epochs: Range<Epoch>) {
    world.run_to_ms(tick_ms(world, epochs.end));
    let is_late =
        |epoch: &Epoch| world.latency_ms(*epoch).is_none_or(|it| it >= world.plan.period_ms);
    let late = Vec::from_iter(epochs.clone().filter(is_late).map(|epoch| epoch - epochs.start));
    assert!(late.is_empty(), "seed {}: epochs {late:?} of {epochs:?} are late", world.plan.seed);
}

#[track_caller]
pub fn assert_all_signed(world: &mut World, epochs: Range<Epoch>) {
    assert_on_time(world, epochs);
    world.assert_promises_kept();
}

/// What the honest stations of the roster serve: a level, missed (`Some(None)`) or unknown.
pub fn answers(world: &World, epoch: Epoch) -> BTreeSet<Option<Option<i32>>> {
    let stations = world.honest_among(&world.roster().stations).into_iter();
    stations.map(|id| world.node(id).outcome(epoch).map(Outcome::level_mm)).collect()
}

pub fn blamed(world: &World, liar: NodeId) -> u64 {
    let key = world.node(liar).member.key;
    everybody_honest(world).iter().filter_map(|&id| world.node(id).blamed.get(&key)).sum()
}

/// Gives each message that decodes the fate that `judge` picks, until the network is healed.
pub fn filter(
    world: &mut World,
    mut judge: impl FnMut(NodeId, NodeId, &Message) -> Fate + 'static,
) {
    world.intercept(move |it| {
        Message::decode(&it.bytes).map_or(Fate::Pass, |message| judge(it.from, it.to, &message))
    });
}

pub fn drop_where(
    world: &mut World,
    mut is_lost: impl FnMut(NodeId, NodeId, &Message) -> bool + 'static,
) {
    filter(world, move |from, to, it| if is_lost(from, to, it) { Fate::Drop } else { Fate::Pass });
}

pub struct Sent {
    pub from: NodeId,
    pub to: NodeId,
    pub message: Message,
}

/// Every message that is sent from now until the network is healed, delivered or not.
#[derive(Default)]
pub struct Tap(Rc<RefCell<Vec<Sent>>>);

impl Tap {
    pub fn on(world: &mut World) -> Self {
        let tap = Self::default();
        let sent = Rc::clone(&tap.0);
        filter(world, move |from, to, message| {
            sent.borrow_mut().push(Sent { from, to, message: message.clone() });
            Fate::Pass
        });
        tap
    }

    pub fn find<T, C: FromIterator<T>>(&self, pick: impl FnMut(&Sent) -> Option<T>) -> C {
        self.0.borrow().iter().filter_map(pick).collect()
    }

    pub fn count(&self, mut counts: impl FnMut(&Sent) -> bool) -> usize {
        self.0.borrow().iter().filter(|sent| counts(sent)).count()
    }

    /// Each honest witness's own bid in the epoch's first turn.
    pub fn first_bids(&self, world: &World, epoch: Epoch) -> BTreeMap<NodeId, i32> {
        self.find(|sent| match &sent.message {
            Message::ToWitness(ToWitness::Choosing { step: Step::Bid(it), .. })
                if (it.bid.epoch, it.bid.turn, it.signatures.0.len()) == (epoch, 1, 1)
                    && world.node(sent.from).honest =>
            {
                Some((sent.from, it.bid.level_mm))
            }
            _ => None,
        })
    }
}

/// Their signatures, by their seats among the roster's stations or its acting witnesses.
pub fn signatures(
    world: &World,
    (roster, role): (&KnownRoster, Role),
    signers: &[NodeId],
    statement: &impl Statement,
) -> Signatures {
    let sign = |&id: &NodeId| {
        let identity = &world.node(id).identity;
        let seat = match role {
            Role::Station => roster.station_seat(&identity.key()),
            Role::Witness => roster.witness_seat(&identity.key()),
        };
        Some((seat?, statement.sign(roster.scope, identity)))
    };
    Signatures(signers.iter().filter_map(sign).collect())
}

/// A permit that is made with these nodes' identities.
pub fn permit(world: &World, signers: &[NodeId], epoch: Epoch, level_mm: i32) -> Settled<Verdict> {
    let stations = signers.iter().filter(|&&id| world.node(id).role == Role::Station);
    let reports = stations.map(|&id| world.forge_report(id, epoch, level_mm)).collect();
    world.forge_permit((signers, world.roster_at(epoch).generation), (epoch, level_mm), reports)
}

pub fn news_of(settled: Settled<Verdict>) -> Message {
    let outcomes = Outcomes { settled: vec![settled], ..Outcomes::default() };
    Message::History(history::Message::News(outcomes))
}

/// They have it at once.
pub fn show(world: &mut World, from: NodeId, to: &[NodeId], message: &Message) {
    to.iter().for_each(|&to| world.inject(from, to, message.encode()));
}

/// Starts a node so early that it does not count as out in its first epoch.
pub fn recruit(world: &mut World, role: Role) -> NodeId {
    let id = world.add_node(role);
    world.run_epochs(1);
    id
}

/// Swaps the member for a new one within this limit, and returns that.
#[track_caller]
pub fn swap(world: &mut World, outgoing: NodeId, limit_ms: u64) -> NodeId {
    let incoming = recruit(world, world.node(outgoing).role);
    let took_ms = world.swap(outgoing, incoming, limit_ms);
    assert!(took_ms.is_some(), "seed {}: the swap takes over {limit_ms} ms", world.plan.seed);
    incoming
}
