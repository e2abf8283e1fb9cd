//! A reach of whole nodes on virtual time. Unless a test says otherwise, every link takes 20 ms and
//! loses nothing. Nodes are numbered: the stations by seat, and then the witnesses.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use basin_protocol::log::{Log, Post};
use basin_protocol::machine::Saved;
use basin_protocol::orders::rehearsal::enact;
use basin_protocol::report::KeyReport;
use basin_protocol::roster::{Change, Rosters, Waiver};
use basin_protocol::seats::Seat;
use basin_protocol::statement::{Digest, Signatures, Signed, Statement};
use basin_protocol::wire::Message;
use basin_protocol::{Action, Event, Identity, Ledger, Machine, Node, Now, Role, Setup};
use basin_reading::{Epoch, Member, Outcome, ReachId, Roster, Schedule, Settings, SignedPage};
use bytes::Bytes;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

pub const DELTA_MS: u64 = 150;
pub const ROUND_MS: u64 = 8 * DELTA_MS;
pub const PERIOD_MS: u64 = 5000;
pub const LINK_MS: u64 = 20;
const START_MS: u64 = 1000 * PERIOD_MS;

/// What a station's gauge always says.
pub fn gauge_mm(station: usize) -> i32 {
    1000 + 10 * station as i32
}

#[derive(Default)]
struct Archive {
    outcomes: BTreeMap<Epoch, Outcome>,
    pages: Vec<SignedPage>,
    missed: Vec<(RangeInclusive<Epoch>, Bytes)>,
}

impl Ledger for Archive {
    fn outcome(&self, epoch: Epoch) -> Option<Outcome> {
        self.outcomes.get(&epoch).copied()
    }

    fn newest(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        self.outcomes.keys().rev().copied().find(|epoch| epochs.contains(epoch))
    }

    fn newest_gap(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        epochs.rev().find(|epoch| !self.outcomes.contains_key(epoch))
    }

    fn missed_proofs(&self, epochs: RangeInclusive<Epoch>) -> Vec<Bytes> {
        let runs = self
            .missed
            .iter()
            .filter(|(run, _)| run.start() <= epochs.end() && epochs.start() <= run.end());
        let unpaged = runs.filter(|(run, _)| self.newest_unpaged(run.clone()).is_some());
        unpaged.map(|(_, proof)| proof.clone()).collect()
    }

    fn page(&self, epoch: Epoch) -> Option<SignedPage> {
        self.pages.iter().find(|signed| signed.page.epochs().contains(&epoch)).cloned()
    }

    fn newest_unpaged(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        epochs.rev().find(|epoch| self.page(*epoch).is_none())
    }
}

/// A node, and what outlives it.
#[derive(Default)]
pub struct Host {
    /// `None` for a liar, which says only what the test has it say.
    node: Option<Node>,
    archive: Archive,
    pub disk: Saved,
    pub clock_ahead_ms: i64,
    /// When it first pinned the key.
    pub keyed_ms: Option<u64>,
}

/// A message that an honest node has sent.
pub struct Sent {
    pub from: usize,
    pub to: Vec<usize>,
    pub message: Message,
}

/// How long a message takes from one node to another. `None` if it is lost.
type Network = Box<dyn Fn(usize, usize, &Message) -> Option<u64>>;

pub struct World {
    pub now_ms: u64,
    pub hosts: Vec<Host>,
    pub network: Network,
    pub sent: Vec<Sent>,
    /// All that the authority has signed, whoever knows of it.
    pub rosters: Rosters,
    pub identities: Vec<Arc<Identity>>,
    pub entropy: ChaCha20Rng,
    /// By when each is due, and then in the order in which they were made.
    events: BTreeMap<(u64, u64), (usize, Event)>,
    events_made: u64,
}

fn identity(number: usize) -> Identity {
    Identity::from_seed(&[number as u8 + 1; 32].into())
}

fn authority() -> Identity {
    identity(200)
}

fn charter(stations: usize, witnesses: usize, tolerance_mm: Option<u32>) -> Roster {
    let member = |number| {
        let (name, key) = (format!("n{number}"), identity(number).key());
        Arc::new(Member { name, key, peer: "a:1".into(), http: "a:2".into() })
    };
    Roster {
        reach: ReachId(1),
        schedule: Schedule { period_ms: PERIOD_MS, phase_ms: 0 },
        generation: 0,
        previous: [0; 32],
        from_epoch: 0,
        settings: Settings { delta_ms: DELTA_MS, tolerance_mm, authority: authority().key() },
        stations: (0..stations).map(member).collect(),
        witnesses: (stations..stations + witnesses).map(member).collect(),
        annex: Default::default(),
    }
}

impl World {
    /// Every node has just started, with an empty disk.
    pub fn new(stations: usize, witnesses: usize, tolerance_mm: Option<u32>) -> Self {
        let numbers = 0..stations + witnesses;
        let mut world = Self {
            now_ms: START_MS,
            hosts: numbers.clone().map(|_| Host::default()).collect(),
            network: Box::new(|_, _, _| Some(LINK_MS)),
            sent: Vec::new(),
            rosters: Rosters::new(charter(stations, witnesses, tolerance_mm), START_MS),
            identities: numbers.clone().map(|number| Arc::new(identity(number))).collect(),
            entropy: ChaCha20Rng::seed_from_u64(99),
            events: BTreeMap::new(),
            events_made: 0,
        };
        numbers.for_each(|number| world.start(number));
        world
    }

    /// Builds the node anew from its disk.
    pub fn start(&mut self, number: usize) {
        let node = Node::new(Setup {
            role: if number < self.stations() { Role::Station } else { Role::Witness },
            charter: Roster::clone(&self.rosters.charter().shared()),
            amendments: Vec::new(),
            identity: Arc::clone(&self.identities[number]),
            pinned_key: None,
            pinned_mark: Some(basin_protocol::restart::mark::blank()),
            saved: self.hosts[number].disk.clone(),
            entropy: Box::new(ChaCha20Rng::seed_from_u64(self.now_ms - START_MS + number as u64)),
            backfill_bytes_per_s: 0,
            boot: 0,
            now: self.now_at(number),
        });
        self.hosts[number].node = Some(node);
    }

    /// From now on these nodes are liars.
    pub fn corrupt(&mut self, numbers: impl IntoIterator<Item = usize>) {
        numbers.into_iter().for_each(|number| self.hosts[number].node = None);
    }

    pub fn stations(&self) -> usize {
        self.rosters.charter().stations.len()
    }

    /// They are always as many as the reach can bear, and have the first seats.
    pub fn lying_stations(&self) -> Range<usize> {
        0..self.rosters.charter().quorum().max_faulty()
    }

    pub fn honest_stations(&self) -> Range<usize> {
        self.lying_stations().end..self.stations()
    }

    pub fn node(&self, number: usize) -> &Node {
        self.hosts[number].node.as_ref().expect("only honest nodes run")
    }

    pub fn log(&self, number: usize) -> &Log {
        &self.node(number).known().log
    }

    pub fn key_report(&self, number: usize) -> KeyReport {
        serde_json::from_str(&self.node(number).status().documents["keys"]).unwrap()
    }

    pub fn outcome(&self, number: usize, epoch: Epoch) -> Option<Outcome> {
        self.hosts[number].archive.outcome(epoch)
    }

    /// K4: the authority lets the founding go on without the lying stations.
    pub fn waive_liars(&mut self) {
        let founders = self.lying_stations().map(|liar| liar as Seat).collect();
        let waiver = Signed::new(Waiver { founders }, self.scope(), &authority());
        self.post(0, self.witnesses(), Post::Waiver(waiver));
    }

    pub fn scope(&self) -> Digest {
        self.rosters.charter().scope
    }

    pub fn signed<S: Statement>(&self, author: usize, statement: S) -> Signed<S> {
        Signed::new(statement, self.scope(), &self.identities[author])
    }

    /// The witnesses that have been corrupted.
    pub fn lying_witnesses(&self) -> Vec<usize> {
        (self.stations()..self.hosts.len()).filter(|it| self.hosts[*it].node.is_none()).collect()
    }

    pub fn witness_seat(&self, witness: usize) -> Seat {
        (witness - self.stations()) as Seat
    }

    /// The signatures of all the lying witnesses.
    pub fn liars_vote(&self, statement: &impl Statement, scope: Digest) -> Signatures {
        let sign = |liar| (self.witness_seat(liar), statement.sign(scope, &self.identities[liar]));
        Signatures(self.lying_witnesses().into_iter().map(sign).collect())
    }

    /// A roster is enacted. No node knows of it yet.
    pub fn amend(&mut self, from_epoch: Epoch, change: Change) -> Message {
        let voters = self.identities.iter().map(|it| &**it);
        let amendment =
            enact(self.rosters.newest(), from_epoch, change, &authority(), voters).unwrap();
        self.rosters.add(&amendment, self.now_ms).unwrap();
        Message::Rosters(vec![amendment])
    }

    pub fn amend_delta(&mut self, delta_ms: u64) -> Message {
        let settings = Settings { delta_ms, ..self.rosters.newest().settings };
        self.amend(self.now_ms / PERIOD_MS + 2, Change::Settings(settings))
    }

    /// A liar's message, which arrives at this very moment.
    pub fn say(&mut self, liar: usize, to: impl IntoIterator<Item = usize>, message: &Message) {
        let (from, bytes) = (self.identities[liar].key(), message.encode());
        for number in to {
            self.handle(number, Event::Message { from, bytes: bytes.clone() });
            self.run_to(self.now_ms);
        }
    }

    pub fn run_to(&mut self, end_ms: u64) {
        assert!(end_ms >= self.now_ms, "the script is behind the clock");
        loop {
            let (wake_ms, sleeper) = self.next_wake();
            let event_ms = self.events.first_key_value().map_or(u64::MAX, |((at_ms, _), _)| *at_ms);
            if wake_ms.min(event_ms) > end_ms {
                self.now_ms = end_ms;
                return;
            }
            self.now_ms = wake_ms.min(event_ms);
            let (number, event) = if event_ms <= wake_ms {
                self.events.pop_first().unwrap().1
            } else {
                (sleeper, Event::Wake)
            };
            self.handle(number, event);
        }
    }

    pub fn run_for(&mut self, span_ms: u64) {
        self.run_to(self.now_ms + span_ms);
    }

    /// Stops in the millisecond in which the condition first holds. `false` if it never does in time.
    #[must_use]
    pub fn run_until(&mut self, limit_ms: u64, holds: impl Fn(&Self) -> bool) -> bool {
        let end_ms = self.now_ms + limit_ms;
        while !holds(self) && self.now_ms < end_ms {
            self.run_for(1);
        }
        holds(self)
    }

    fn now_at(&self, number: usize) -> Now {
        let unix_ms = self.now_ms.saturating_add_signed(self.hosts[number].clock_ahead_ms);
        Now { unix_ms, monotonic_ms: self.now_ms }
    }

    fn next_wake(&self) -> (u64, usize) {
        let wake = |(number, host): (usize, &Host)| {
            let at_ms =
                host.node.as_ref()?.wake_at_ms().saturating_add_signed(-host.clock_ahead_ms);
            Some((at_ms.max(self.now_ms), number))
        };
        self.hosts.iter().enumerate().filter_map(wake).min().unwrap()
    }

    fn schedule(&mut self, after_ms: u64, number: usize, event: Event) {
        self.events_made += 1;
        self.events.insert((self.now_ms + after_ms, self.events_made), (number, event));
    }

    fn handle(&mut self, number: usize, event: Event) {
        let now = self.now_at(number);
        let Host { node: Some(node), archive, .. } = &mut self.hosts[number] else { return };
        for action in node.handle(now, event, archive) {
            self.carry_out(number, action);
        }
    }

    fn carry_out(&mut self, number: usize, action: Action) {
        let host = &mut self.hosts[number];
        match action {
            Action::Sample { epoch, .. } => {
                self.schedule(0, number, Event::Sample { epoch, level_mm: gauge_mm(number) });
            }
            Action::Send { to, bytes, .. } => {
                let seat = |key| self.identities.iter().position(|it| it.key() == key).unwrap();
                self.send(number, to.into_iter().map(seat).collect(), bytes);
            }
            Action::Put(label, value) => _ = host.disk.insert(label, value),
            Action::Pin(_) => _ = host.keyed_ms.get_or_insert(self.now_ms),
            Action::Erase(label) => _ = host.disk.remove(&label),
            Action::Record(outcomes) => {
                for (epoch, outcome) in outcomes {
                    host.archive.outcomes.entry(epoch).or_insert(outcome);
                }
            }
            Action::RecordMissed(runs) => host.archive.missed.extend(runs),
            Action::RecordPage(page) => host.archive.pages.push(*page),
            _ => {}
        }
    }

    fn send(&mut self, from: usize, to: Vec<usize>, bytes: Bytes) {
        let message = Message::decode(&bytes).unwrap();
        let event = Event::Message { from: self.identities[from].key(), bytes };
        for &number in &to {
            let delay_ms =
                if number == from { Some(0) } else { (self.network)(from, number, &message) };
            if let Some(delay_ms) = delay_ms {
                self.schedule(delay_ms, number, event.clone());
            }
        }
        self.sent.push(Sent { from, to, message });
    }
}
