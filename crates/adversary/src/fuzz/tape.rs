//! Recordings of all that one station and one witness met in simulated lives.
//!
//! A machine that starts from the same disk and seed, and is played the tape, passes through the
//! same live states: making the key, agreeing, signing, reviewing gauges, repairing a share,
//! swapping a station, catching up.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};

use basin_protocol::reputation::calendar::span_start;
use basin_protocol::wire::Message;
use basin_protocol::{Action, Charter, Event, Identity, Ledger, Machine, Setup, Status};
use basin_protocol::{Station, Witness};
use basin_reading::{Epoch, GroupKey, Member, NodeKey, Outcome, Scorecard, SignedRoster};
use zeroize::Zeroizing;

use super::forger::Forger;
use crate::liar::Strategy;
use crate::sim::{Disk, NodeId, Plan, Program, Role, World};

/// One reach with witnesses, and one without.
pub static STAGES: LazyLock<[Stage; 2]> = LazyLock::new(|| [4, 0].map(Stage::record));

pub struct Stage {
    pub charter: Charter,
    /// Everybody's, the founding stations first and by seat, then the founding witnesses.
    pub identities: Vec<Arc<Identity>>,
    pub authority: Arc<Identity>,
    pub readings: BTreeMap<Epoch, Outcome>,
    pub stations: Vec<Tape>,
    pub witnesses: Vec<Tape>,
    key_and_roster: Option<(GroupKey, SignedRoster)>,
}

/// One life of one node.
#[derive(Clone)]
pub struct Tape {
    pub disk: Disk,
    pub events: Vec<(u64, Event)>,
    pub identity: Arc<Identity>,
    pub build: fn(Setup) -> Box<dyn Machine>,
    pinned_key: Option<GroupKey>,
    contacts: Vec<Member>,
    seed: [u8; 32],
    started_ms: u64,
}

impl Tape {
    /// Every input replays some of a tape, so a long one would slow them all.
    const MAX_EVENTS: usize = 320;
    const MAX_HISTORY: usize = 256;

    pub fn setup(&self, charter: &Charter, disk: &Disk) -> Setup {
        Setup {
            charter: charter.clone(),
            identity: self.identity.clone(),
            pinned_key: self.pinned_key,
            contacts: self.contacts.clone(),
            saved: disk.values.clone(),
            seed: Zeroizing::new(self.seed),
            now_ms: self.started_ms,
        }
    }
}

type Shelf = Rc<RefCell<Vec<Tape>>>;

struct Recorder {
    machine: Box<dyn Machine>,
    shelf: Shelf,
    index: usize,
}

impl Recorder {
    fn program(shelf: &Shelf, build: fn(Setup) -> Box<dyn Machine>) -> Program {
        let shelf = shelf.clone();
        Rc::new(move |setup| {
            let mut disk = Disk::default();
            disk.values = setup.saved.clone();
            shelf.borrow_mut().push(Tape {
                disk,
                events: Vec::new(),
                identity: setup.identity.clone(),
                build,
                pinned_key: setup.pinned_key,
                contacts: setup.contacts.clone(),
                seed: *setup.seed,
                started_ms: setup.now_ms,
            });
            let index = shelf.borrow().len() - 1;
            Box::new(Self { machine: build(setup), shelf: shelf.clone(), index })
        })
    }
}

impl Machine for Recorder {
    fn handle(&mut self, now_ms: u64, event: Event, ledger: &dyn Ledger) -> Vec<Action> {
        let tape = &mut self.shelf.borrow_mut()[self.index];
        if tape.events.is_empty() {
            let held = (0..=ledger.newest().unwrap_or(0)).rev().take(Tape::MAX_HISTORY);
            tape.disk.outcomes.extend(held.filter_map(|at| Some((at, ledger.outcome(at)?))));
        }
        if tape.events.len() < Tape::MAX_EVENTS {
            tape.events.push((now_ms, event.clone()));
        }
        self.machine.handle(now_ms, event, ledger)
    }

    fn wake_at_ms(&self) -> u64 {
        self.machine.wake_at_ms()
    }

    fn status(&self) -> Status {
        self.machine.status()
    }
}

impl Stage {
    const STATIONS: usize = 4;

    fn record(witnesses: usize) -> Self {
        let (station_tapes, witness_tapes) = (Shelf::default(), Shelf::default());
        let mut world = World::running(
            Plan::of(Self::STATIONS, witnesses),
            Recorder::program(&station_tapes, |setup| Box::new(Station::new(setup))),
            Recorder::program(&witness_tapes, |setup| Box::new(Witness::new(setup))),
        );
        live(&mut world);
        let signed = world.history.rosters.first().cloned();
        let lived = |shelf: Shelf| shelf.take().into_iter().filter(|it| it.events.len() > 8);
        Self {
            identities: world.nodes().iter().map(|node| node.identity.clone()).collect(),
            key_and_roster: world.key().zip(signed),
            readings: world.node(world.honest(Role::Station)[0]).disk.outcomes.clone(),
            stations: lived(station_tapes).collect(),
            witnesses: lived(witness_tapes).collect(),
            charter: world.charter,
            authority: Arc::new(world.authority),
        }
    }

    /// Holds every identity, the authority's too.
    pub fn everybody(&self, _victim: NodeKey) -> Forger {
        Forger::new(&self.charter, self.identities.iter().chain([&self.authority]).cloned())
    }

    /// Holds one station and one witness, which is all that this reach bears.
    pub fn liars(&self, victim: NodeKey) -> Forger {
        let groups = [&self.charter.founders, &self.charter.founding_witnesses];
        let liars = groups.map(|group| group.iter().map(|it| it.key).rfind(|key| *key != victim));
        let held = self.identities.iter().filter(|it| liars.contains(&Some(it.key())));
        Forger::new(&self.charter, held.cloned())
    }
}

/// Everybody restarts between the chapters, so that no tape is long.
fn live(world: &mut World) {
    let restart_all = |world: &mut World| (0..world.nodes().len()).for_each(|id| world.restart(id));
    let [liar, victim, other, ..] = world.leaders(0)[..] else { return };
    assert!(world.run_until_signing());
    review_gauges(world, victim);
    let gang = [&[liar], world.ids(Role::Witness).get(..1).unwrap_or(&[])].concat();
    for strategy in [Strategy::Equivocate, Strategy::Worst, Strategy::Hoard] {
        world.form_gang(&gang, strategy);
        restart_all(world);
        world.run_epochs(2);
    }
    restart_all(world);
    world.run_epochs(0);
    world.isolate(&[victim, other]);
    world.run_epochs(1);
    world.heal_network();
    world.run_epochs(1);
    // A bad dealer forces the slower ceremony.
    world.form_gang(&[liar], Strategy::BadDealer);
    restart_all(world);
    world.restart_on(victim, Disk::default());
    world.run_epochs(5);
    world.form_gang(&[liar], Strategy::FalseHistory);
    restart_all(world);
    world.run_epochs(0);
    let incoming = world.add_node(Role::Station);
    assert!(world.swap(liar, incoming, 60_000).is_some());
    world.retire();
}

/// One station starts just before a review, and the others have scores to give.
fn review_gauges(world: &mut World, fresh: NodeId) {
    let review = span_start(&world.charter, world.epoch() + Scorecard::EPOCHS * 3 / 2);
    world.run_to_ms(world.charter.schedule.tick_ms(review) - world.plan.period_ms / 2);
    for id in [&[fresh], world.ids(Role::Witness).get(..1).unwrap_or(&[])].concat() {
        world.restart(id);
    }
    assert!(world.run_until(60_000, |world| !world.node(fresh).scorecards.is_empty()));
    world.run_epochs(0);
}

pub fn key_and_roster() -> (GroupKey, SignedRoster) {
    STAGES[0].key_and_roster.clone().expect("the recorded reach made its key")
}

/// A sample of the messages on the tapes: one of each kind and length.
pub fn messages() -> Vec<Vec<u8>> {
    let tapes = STAGES.iter().flat_map(|stage| stage.stations.iter().chain(&stage.witnesses));
    let mut messages: Vec<Vec<u8>> = (tapes.flat_map(|tape| &tape.events))
        .filter_map(|(_, event)| match event {
            Event::Message { bytes, .. } => Some(bytes.to_vec()),
            _ => None,
        })
        .collect();
    let shape = |bytes: &Vec<u8>| (bytes.get(1).copied(), bytes.len());
    messages.retain(|bytes| Message::decode(bytes).is_ok());
    messages.sort_by_key(shape);
    messages.dedup_by_key(|bytes| shape(bytes));
    messages
}
