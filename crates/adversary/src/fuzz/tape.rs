//! Recordings of all that one station and one witness met in simulated lives.
//!
//! A machine that starts from the same disk and seed, and is played the tape, passes through the
//! same live states: making the key, agreeing, signing, swapping a station, catching up.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};

use basin_protocol::keeper::{Change, Order};
use basin_protocol::{Action, Charter, Event, Identity, Ledger, Machine, Setup, Status};
use basin_protocol::{Station, Witness};
use basin_reading::{GroupKey, Member, SignedRoster};
use zeroize::Zeroizing;

use crate::liar::Strategy;
use crate::sim::{Disk, NodeId, Plan, Program, Role, World};

/// One reach with witnesses, and one without.
pub static STAGES: LazyLock<[Stage; 2]> = LazyLock::new(|| [4, 0].map(Stage::record));

pub struct Stage {
    pub charter: Charter,
    /// Everybody's, the founding stations first and by seat, then the founding witnesses.
    pub identities: Vec<Arc<Identity>>,
    pub authority: Identity,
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
    pinned_key: Option<GroupKey>,
    contacts: Vec<Member>,
    seed: [u8; 32],
    started_ms: u64,
}

impl Tape {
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
            let held = (0..=ledger.newest().unwrap_or(0)).rev().take(64);
            tape.disk.outcomes.extend(held.filter_map(|at| Some((at, ledger.outcome(at)?))));
        }
        tape.events.push((now_ms, event.clone()));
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
            stations: lived(station_tapes).collect(),
            witnesses: lived(witness_tapes).collect(),
            charter: world.charter,
            authority: world.authority,
        }
    }
}

/// Everybody restarts between the chapters, so that no tape is long.
fn live(world: &mut World) {
    let restart_all = |world: &mut World| (0..world.nodes().len()).for_each(|id| world.restart(id));
    let [liar, victim, ..] = world.leaders(0)[..] else { return };
    assert!(world.run_until_signing());
    for strategy in [Strategy::Equivocate, Strategy::Worst] {
        world.form_gang(&[liar], strategy);
        restart_all(world);
        world.run_epochs(2);
    }
    restart_all(world);
    world.restart_on(victim, Disk::default());
    world.run_epochs(3);
    restart_all(world);
    world.run_epochs(0);
    swap(world, liar, victim);
    world.run_epochs(3);
}

fn swap(world: &mut World, outgoing: NodeId, through: NodeId) {
    let incoming = world.add_node(Role::Station);
    let change = Change::Swap {
        outgoing: world.node(outgoing).member.name.clone(),
        incoming: world.node(incoming).member.clone(),
    };
    let (reach, issued_ms) = (world.charter.reach, world.now_ms());
    let generation = world.roster().map_or(0, |roster| roster.generation);
    let order = Order { reach, generation, issued_ms, expires_ms: issued_ms + 60_000, change };
    world.order(through, order.sign(&world.authority).to_bytes());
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
    messages.sort_by_key(shape);
    messages.dedup_by_key(|bytes| shape(bytes));
    messages
}
