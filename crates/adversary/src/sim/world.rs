//! One reach, its clock, and what a script may ask of it. Harm is in `faults`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use basin_links::{Radio, Setting};
use basin_protocol::log::{SharingRef, State};
use basin_protocol::orders::List;
use basin_protocol::roster::{KnownRoster, Rosters};
use basin_protocol::statement::Signed;
use basin_protocol::{Event, Identity};
use basin_reading::{
    Epoch, GroupKey, Member, NodeKey, Nonce, Outcome, ReachId, Roster, Schedule, Settings, Signers,
};
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use zeroize::Zeroizing;

use super::agenda::Agenda;
use super::ambush::Records;
use super::authority::Errand;
use super::driver::Step;
use super::network::Network;
use super::trace::Trace;
use super::wiretap::Wiretap;
use super::{Dice, Envelope, Fate, History, Latencies, Node, NodeId, Plan, Program, Role};
use super::{Served, US_PER_MS};

/// Every run begins at the first tick after this Unix time.
const DAWN_MS: u64 = 1_800_000_000_000;
/// The contract's limit from starting a basin to its first reading.
const FIRST_READING_LIMIT_MS: u64 = 90_000;

pub(super) type Filter = Box<dyn FnMut(&Envelope) -> Fate>;

pub struct World {
    pub plan: Plan,
    pub charter: Roster,
    /// Signs the lists of orders.
    pub authority: Identity,
    /// Every roster that some node has learned of.
    pub rosters: Rosters,
    pub history: History,
    pub(super) errand: Option<Errand>,
    /// The number of the last list that the authority has signed.
    pub(super) last_list: u64,
    /// The last list that it signed only to have old shares erased.
    pub(super) retirement: Option<Signed<List>>,
    pub(super) nodes: Vec<Node>,
    /// More than one node for twins.
    pub(super) holders: BTreeMap<NodeKey, Vec<NodeId>>,
    pub(super) network: Network,
    /// Each with the time at which it ends.
    pub(super) filters: Vec<(u64, Filter)>,
    pub(super) now_us: u64,
    agenda: Agenda,
    pub(super) dice: Dice,
    pub(super) trace: Trace,
    pub(super) wiretap: Wiretap,
    pub(super) records: Records,
    pub(super) program: Program,
}

/// Building.
impl World {
    /// The nodes start when time first passes, so a script can corrupt or stop some before.
    pub fn new(plan: Plan) -> Self {
        Self::running(plan, Rc::new(|setup| Box::new(basin_protocol::Node::new(setup))))
    }

    /// For tests: a reach that has signed its first reading, at the tick after that.
    #[track_caller]
    pub fn signing(plan: Plan) -> Self {
        let mut world = Self::new(plan);
        assert!(world.run_until_signing(), "seed {}: nothing is signed", world.plan.seed);
        world.run_epochs(0);
        world
    }

    /// A new reach that runs another program in place of the product's.
    pub fn running(plan: Plan, program: Program) -> Self {
        let mut dice = Dice::seed_from_u64(plan.seed);
        let authority = new_identity(&mut dice);
        let schedule =
            Schedule { period_ms: plan.period_ms, phase_ms: dice.gen_range(0..plan.period_ms) };
        let [stations, witnesses] =
            [(Role::Station, plan.stations), (Role::Witness, plan.witnesses)].map(
                |(role, count)| {
                    Vec::from_iter(
                        (0..count).map(|at| new_node(&plan, &program, role, at, &mut dice)),
                    )
                },
            );
        let members = |nodes: &[Node]| nodes.iter().map(|it| it.member.clone().into()).collect();
        let Plan { delta_ms, tolerance_mm, .. } = plan;
        let charter = Roster {
            reach: ReachId(1),
            schedule,
            generation: 0,
            previous: [0; 32],
            from_epoch: 0,
            settings: Settings { delta_ms, tolerance_mm, authority: authority.key() },
            stations: members(&stations),
            witnesses: members(&witnesses),
            annex: Default::default(),
        };
        let dawn_ms = schedule.deadline_ms(schedule.epoch_at(DAWN_MS) + plan.later_epochs);
        let mut world = Self {
            rosters: Rosters::new(charter.clone(), dawn_ms),
            charter,
            authority,
            history: History::default(),
            errand: None,
            last_list: 0,
            retirement: None,
            nodes: Vec::new(),
            holders: BTreeMap::new(),
            network: Network {
                usual: plan.link,
                links: BTreeMap::new(),
                servers: Default::default(),
                cuts: BTreeMap::new(),
                lost_before_us: BTreeMap::new(),
                next_knock_us: BTreeMap::new(),
                probing: Default::default(),
                delta_us: plan.delta_ms * US_PER_MS,
            },
            filters: Vec::new(),
            now_us: dawn_ms * US_PER_MS,
            agenda: Agenda::default(),
            dice,
            trace: Trace::default(),
            wiretap: Wiretap::default(),
            records: Records::default(),
            program,
            plan,
        };
        stations.into_iter().chain(witnesses).for_each(|node| _ = world.admit(node));
        world.schedule(world.now_us, Step::Tick);
        world
    }

    /// Provisions a node with the group key and the rosters so far. It starts when time next
    /// passes, and is in no roster until the authority puts it there.
    pub fn add_node(&mut self, role: Role) -> NodeId {
        let place = self.ids(role).len();
        let mut node = new_node(&self.plan, &self.program, role, place, &mut self.dice);
        (node.pinned_key, node.amendments) = (self.key(), self.amendments());
        self.admit(node)
    }

    pub(super) fn admit(&mut self, mut node: Node) -> NodeId {
        let id = self.nodes.len();
        node.radio = self.plan.radios.map(|profile| {
            let setting = match node.role {
                Role::Station => Setting {
                    kbit_s: self.plan.radio_kbit_s.unwrap_or(profile.station().kbit_s),
                    burst_loss_percent: self.plan.burst_loss_percent,
                    ..profile.station().with_stalls_times(self.plan.stalls)
                },
                Role::Witness => profile.server(),
            };
            Radio::new(setting, self.plan.seed.rotate_left(32) ^ id as u64)
        });
        self.network.servers.extend((node.role == Role::Witness).then_some(id));
        self.holders.entry(node.member.key).or_default().push(id);
        self.nodes.push(node);
        self.schedule(self.now_us, Step::FirstStart(id));
        id
    }
}

/// Letting time pass.
impl World {
    pub fn run_to_ms(&mut self, until_ms: u64) {
        while self.step_before(until_ms) {}
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        self.run_to_ms(self.now_ms() + duration_ms);
    }

    /// Runs to the next tick unless it is at one, then through so many whole epochs.
    pub fn run_epochs(&mut self, count: u64) -> Range<Epoch> {
        let schedule = self.charter.schedule;
        let first = schedule.epoch_at(self.now_ms() - 1) + 1;
        self.run_to_ms(schedule.tick_ms(first + count));
        first..first + count
    }

    /// Stops at the very event that makes `done` true. False if `limit_ms` passes first.
    #[must_use]
    pub fn run_until(&mut self, limit_ms: u64, mut done: impl FnMut(&Self) -> bool) -> bool {
        let until_ms = self.now_ms() + limit_ms;
        while !done(self) {
            if !self.step_before(until_ms) {
                return false;
            }
        }
        true
    }

    /// Runs until the reach has made its key and signed a reading. False if that takes too long.
    #[must_use]
    pub fn run_until_signing(&mut self) -> bool {
        self.run_until(FIRST_READING_LIMIT_MS, |world| world.level_mm(world.epoch()).is_some())
    }

    fn step_before(&mut self, until_ms: u64) -> bool {
        let until_us = until_ms * US_PER_MS;
        let Some((at_us, step)) = self.agenda.next_before(until_us) else {
            self.now_us = self.now_us.max(until_us);
            return false;
        };
        self.now_us = at_us;
        self.take(step);
        true
    }

    pub(super) fn schedule(&mut self, at_us: u64, step: Step) {
        self.agenda.add(at_us.max(self.now_us), step);
    }
}

/// Clients and the authority.
impl World {
    /// Asks a node for an epoch as a client would, which makes it fetch one that it lacks.
    pub fn ask(&mut self, id: NodeId, epoch: Epoch) -> Option<Outcome> {
        let outcome = self.nodes[id].outcome(epoch);
        if outcome.is_none() {
            self.handle(id, Event::Wanted(epoch));
        }
        outcome
    }

    /// Has a node ask the witnesses, as its server would. The answers gather in [`Node::answers`].
    pub fn ask_the_present(&mut self, id: NodeId, nonce: Nonce) {
        self.handle(id, Event::Asked(nonce));
    }

    /// Gives a node its server's challenge. The answers gather in [`Node::challenge_answers`].
    pub fn challenge(&mut self, id: NodeId, by: Signers, nonce: Option<Nonce>) {
        self.handle(id, Event::Challenged(by, nonce));
    }

    /// Hands in an order. `None` if the node is down or paused, and gave no ruling.
    pub fn order(&mut self, id: NodeId, order: impl Into<Bytes>) -> Option<Result<(), String>> {
        let earlier = self.nodes[id].rulings.len();
        self.handle(id, Event::Order(order.into()));
        self.nodes[id].rulings.get(earlier).cloned()
    }

    /// Gives `to` these bytes at once, as if `from` had sent them.
    pub fn inject(&mut self, from: NodeId, to: NodeId, bytes: impl Into<Bytes>) {
        self.handle(to, Event::Message { from: self.nodes[from].member.key, bytes: bytes.into() });
    }
}

/// Looking.
impl World {
    /// True time, which no node need share.
    pub fn now_ms(&self) -> u64 {
        self.now_us / US_PER_MS
    }

    /// The epoch that is open.
    pub fn epoch(&self) -> Epoch {
        self.charter.schedule.epoch_at(self.now_ms())
    }

    pub fn node(&self, id: NodeId) -> &Node {
        &self.nodes[id]
    }

    pub fn node_mut(&mut self, id: NodeId) -> &mut Node {
        &mut self.nodes[id]
    }

    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// Starts every node's count of bytes afresh.
    pub fn forget_traffic(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.uplink.traffic = Default::default());
    }

    /// The node with this key; of twins, the elder.
    pub fn id_of(&self, key: &NodeKey) -> Option<NodeId> {
        self.holders.get(key)?.first().copied()
    }

    /// Every node of a role, whether or not it is in the roster.
    pub fn ids(&self, role: Role) -> Vec<NodeId> {
        (0..self.nodes.len()).filter(|&id| self.nodes[id].role == role).collect()
    }

    pub fn honest(&self, role: Role) -> Vec<NodeId> {
        self.ids(role).into_iter().filter(|&id| self.nodes[id].honest).collect()
    }

    /// The first group key that an honest node pinned.
    pub fn key(&self) -> Option<GroupKey> {
        self.history.keys.first().copied()
    }

    /// The newest roster that any node knows, which may not be in force yet.
    pub fn roster(&self) -> &KnownRoster {
        self.rosters.newest()
    }

    pub fn roster_at(&self, epoch: Epoch) -> &KnownRoster {
        self.rosters.at(epoch)
    }

    /// Under the roster in force.
    pub fn delta_ms(&self) -> u64 {
        self.roster_at(self.epoch()).delta_ms()
    }

    /// `None` before the founding.
    pub fn first_epoch(&self) -> Option<Epoch> {
        Some(self.log()?.founding?.first_epoch)
    }

    /// What the newest record says that an honest node has published.
    pub fn log(&self) -> Option<&State> {
        self.history.records.values().next_back().map(|record| &record.state)
    }

    /// The unerased sharings, oldest first.
    pub fn sharings(&self) -> &[SharingRef] {
        self.log().map_or(&[], |state| &state.sharings)
    }

    /// Whether the node has a share of the newest sharing on its disk.
    pub fn holds_share(&self, id: NodeId) -> bool {
        self.sharings().last().is_some_and(|newest| self.nodes[id].disk.has_share(newest.id.slot))
    }

    pub fn ids_of(&self, members: &[Arc<Member>]) -> Vec<NodeId> {
        members.iter().filter_map(|member| self.id_of(&member.key)).collect()
    }

    pub fn honest_among(&self, members: &[Arc<Member>]) -> Vec<NodeId> {
        self.ids_of(members).into_iter().filter(|&id| self.nodes[id].honest).collect()
    }

    /// The witnesses of the charter, by seat.
    pub fn founding_witnesses(&self) -> Vec<NodeId> {
        self.ids_of(&self.charter.witnesses)
    }

    /// The witness that coordinates this epoch first, unless the others lack its view (A8).
    pub fn coordinator(&self, epoch: Epoch) -> NodeId {
        let witnesses = self.ids_of(&self.roster_at(epoch).witnesses);
        witnesses[(epoch % witnesses.len() as u64) as usize]
    }

    /// Runs to the next tick of an epoch that this witness coordinates first.
    pub fn run_to_turn_of(&mut self, witness: NodeId) -> Epoch {
        let next = self.run_epochs(0).start;
        let mut epochs = next..next + self.roster_at(next).witnesses.len() as u64;
        let epoch = epochs.find(|&it| self.coordinator(it) == witness).expect("it has a seat");
        self.run_epochs(epoch - next).end
    }

    /// The level that an honest station first served for the epoch.
    pub fn level_mm(&self, epoch: Epoch) -> Option<i32> {
        self.signed_at_honest_stations(epoch).next()?.level_mm()
    }

    /// From the tick until an honest station first served the reading.
    pub fn latency_ms(&self, epoch: Epoch) -> Option<u64> {
        let first = self.signed_at_honest_stations(epoch).next()?;
        Some(first.at_ms.saturating_sub(self.charter.schedule.tick_ms(epoch)))
    }

    pub fn latencies(&self, epochs: Range<Epoch>) -> Latencies {
        let mut latencies = Latencies::default();
        for epoch in epochs {
            latencies.add(self.latency_ms(epoch).filter(|&ms| ms < self.plan.period_ms));
        }
        latencies
    }

    pub(super) fn signed_at_honest_stations(&self, epoch: Epoch) -> impl Iterator<Item = &Served> {
        let served = self.history.epochs.get(&epoch).into_iter().flat_map(|record| &record.served);
        served.filter(|served| {
            let node = &self.nodes[served.node];
            node.honest && node.role == Role::Station && served.level_mm().is_some()
        })
    }
}

/// The node at `place` among those of its role.
fn new_node(plan: &Plan, program: &Program, role: Role, place: usize, dice: &mut Dice) -> Node {
    let name = match role {
        Role::Station => format!("r01-s{:02}", place + 1),
        Role::Witness => format!("w{}", place + 1),
    };
    let gauge = plan.river.gauge(plan.seed, place, plan.stations);
    Node::new(name, role, Arc::new(new_identity(dice)), program.clone(), gauge)
}

fn new_identity(dice: &mut Dice) -> Identity {
    Identity::from_seed(&Zeroizing::new(dice.r#gen()))
}
