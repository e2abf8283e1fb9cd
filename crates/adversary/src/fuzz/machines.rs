//! One station or witness in a live state, at the mercy of its peers.
//!
//! An input picks a [`Tape`] and a place on it, and is then a script: play on, lose an event, vary
//! a message, send the machine's own words back, invent others, step the clock, restart.
//!
//! In [`station`] and [`witness`] the script holds every identity. That is far more than the
//! promises bear, so only a node's own duties are checked: it never speaks twice in a slot, records
//! no forgery, and sends nothing oversized or malformed. In [`siege`] it holds only as many as may
//! lie, and is repeated for as long as that makes the node's memory or disk grow.

use std::collections::{BTreeMap, VecDeque};

use basin_protocol::keeper::Order;
use basin_protocol::motion::{Motion, Slot};
use basin_protocol::wire::Message;
use basin_protocol::{Action, Event, Machine, election};
use basin_reading::{GroupKey, NodeKey, Outcome, Reading, SignedReading};
use bytes::Bytes;
use peak_alloc::PeakAlloc;

use super::forger::{Forger, vary};
use super::script::{Model, Move, Senders};
use super::tape::{STAGES, Stage, Tape};
use super::{lines, noise};
use crate::sim::Disk;

const MAX_MOVES: usize = 64;
/// More than any table of slots or epochs holds that is quick to fill.
const BARRAGE_ROUNDS: u64 = 140;
const MAX_REMEMBERED: usize = 32;
/// So that what the last move did has time to show.
const EVENTS_AFTERWARDS: usize = 8;

const SIEGE_MOVES: usize = 4;
const SIEGE_ROUNDS_AT_A_TIME: u64 = 48;
/// A station's usual size is several times this.
const MAX_GROWTH_BYTES: usize = 1 << 20;

pub fn station(input: &[u8]) {
    run(input, |stage| &stage.stations);
}

pub fn witness(input: &[u8]) {
    run(input, |stage| &stage.witnesses);
}

fn run(input: &[u8], tapes: fn(&Stage) -> &Vec<Tape>) -> Option<()> {
    let (mut life, script) = Life::open(input, tapes, Stage::everybody)?;
    for line in lines(script).take(MAX_MOVES) {
        life.make(line, 0);
    }
    life.play(EVENTS_AFTERWARDS);
    life.machine.status();
    Some(())
}

/// It measures nothing unless [`PeakAlloc`] is the program's allocator, and one thread runs.
pub fn siege(input: &[u8]) {
    let Some((role, input)) = input.split_first() else { return };
    let tapes: fn(&Stage) -> &Vec<Tape> =
        if role % 2 == 0 { |stage| &stage.stations } else { |stage| &stage.witnesses };
    let Some((mut life, script)) = Life::open(input, tapes, Stage::liars) else { return };
    life.is_besieged = true;
    let before_bytes = life.heap_bytes();
    let mut most_bytes = 0;
    for first in (1..).step_by(SIEGE_ROUNDS_AT_A_TIME as usize) {
        for round in first..first + SIEGE_ROUNDS_AT_A_TIME {
            lines(script).take(SIEGE_MOVES).for_each(|line| _ = life.make(line, round));
        }
        let grown_bytes = life.heap_bytes().saturating_sub(before_bytes);
        assert!(grown_bytes < MAX_GROWTH_BYTES, "it grows without bound");
        if grown_bytes <= most_bytes {
            return;
        }
        most_bytes = grown_bytes;
    }
}

/// Several places on every tape, each with a few moves at random.
pub fn seeds() -> Vec<Vec<u8>> {
    let tapes = STAGES.iter().map(|stage| stage.stations.len().max(stage.witnesses.len())).max();
    let tapes = (0..tapes.unwrap_or(0) as u8).flat_map(|tape| [[0, tape], [1, tape]]);
    let starts = tapes.flat_map(|[stage, tape]| [40, 140, 240].map(|at| [stage, tape, at]));
    starts.zip(0..).map(|(start, seed)| [&start[..], &noise(seed, 4)].concat()).collect()
}

pub fn siege_seeds() -> Vec<Vec<u8>> {
    let seeds = seeds().into_iter().step_by(5).zip([0, 1].into_iter().cycle());
    seeds.map(|(seed, role)| [vec![role], seed].concat()).collect()
}

struct Life {
    stage: &'static Stage,
    tape: &'static Tape,
    rest: &'static [(u64, Event)],
    machine: Box<dyn Machine>,
    forger: Forger,
    /// The peers that the script speaks for.
    senders: Vec<NodeKey>,
    disk: Disk,
    key: Option<GroupKey>,
    now_ms: u64,
    restarts: u8,
    /// The newest first.
    recent: VecDeque<Bytes>,
    /// What it has put its name to since it started.
    said: BTreeMap<(&'static str, Slot), Motion>,
    /// The heap that those notes take, which is not the machine's.
    said_bytes: usize,
    /// If so nothing else is noted here that grows, and the script has no power but a liar's.
    is_besieged: bool,
}

impl Life {
    /// Plays a tape up to the place that the input's first bytes name. Returns the others too.
    fn open(
        input: &[u8],
        tapes: fn(&Stage) -> &Vec<Tape>,
        forger: fn(&Stage, NodeKey) -> Forger,
    ) -> Option<(Self, &[u8])> {
        let (&[stage, tape, place], script) = input.split_first_chunk()?;
        let stage = &STAGES[usize::from(stage) % STAGES.len()];
        let tape = &tapes(stage)[usize::from(tape).checked_rem(tapes(stage).len())?];
        let (me, disk) = (tape.identity.key(), tape.disk.clone());
        let (setup, forger) = (tape.setup(&stage.charter, &disk), forger(stage, me));
        let everybody = stage.identities.iter().map(|identity| identity.key());
        let mut life = Self {
            senders: everybody.filter(|key| *key != me && forger.holds(key)).collect(),
            key: setup.pinned_key,
            now_ms: setup.now_ms,
            machine: (tape.build)(setup),
            rest: &tape.events,
            restarts: 0,
            recent: VecDeque::new(),
            said: BTreeMap::new(),
            said_bytes: 0,
            is_besieged: false,
            stage,
            tape,
            forger,
            disk,
        };
        life.play(tape.events.len() * usize::from(place) / 256);
        Some((life, script))
    }

    fn make(&mut self, line: &[u8], round: u64) -> Option<()> {
        let (next, recipe) = Move::read(line)?;
        let (charter, scene) = (&self.stage.charter, self.forger.scene(self.now_ms, round));
        match next {
            Move::Play(events) => self.play(events),
            Move::Lose(events) => self.rest = self.rest.get(events..)?,
            Move::Tell(model, senders) => self.tell(model, senders, recipe, round)?,
            Move::Wait { quarter_deltas } => {
                let step_ms = i64::from(quarter_deltas) * charter.delta_ms as i64 / 4;
                self.now_ms = self.now_ms.saturating_add_signed(step_ms);
                self.handle(Event::Wake);
            }
            Move::WaitForAlarms(alarms) => (0..alarms).for_each(|_| self.wait_for_alarm()),
            Move::Want => self.handle(Event::Wanted(scene.make(&[], recipe)?)),
            Move::Barrage(model, sender) if self.is_besieged => {
                self.tell(model, Senders::One(sender), recipe, round)?;
            }
            _ if self.is_besieged => {}
            Move::Bend => self.bend(recipe)?,
            Move::Barrage(model, sender) => {
                let model = self.model(model);
                for round in 1..=BARRAGE_ROUNDS {
                    let scene = self.forger.scene(self.now_ms, round);
                    self.hear(self.sender(sender)?, &vary(scene, model.as_ref(), recipe)?);
                }
            }
            Move::Sample => {
                let (epoch, level_mm) = scene.make(&[], recipe)?;
                self.handle(Event::Sample { epoch, level_mm });
            }
            Move::Order => {
                let order = scene.make::<Order>(&[], recipe)?.sign(&self.stage.authority);
                self.handle(Event::Order(order.to_bytes().into()));
            }
            Move::Restart { damaged, at } => self.restart(damaged, at),
        }
        Some(())
    }

    fn play(&mut self, events: usize) {
        let (played, rest) = self.rest.split_at(events.min(self.rest.len()));
        self.rest = rest;
        for (now_ms, event) in played {
            self.now_ms = self.now_ms.max(*now_ms);
            self.handle(event.clone());
        }
    }

    fn wait_for_alarm(&mut self) {
        let latest_ms = self.now_ms + self.stage.charter.schedule.period_ms;
        self.now_ms = self.machine.wake_at_ms().clamp(self.now_ms, latest_ms);
        self.handle(Event::Wake);
    }

    fn restart(&mut self, damaged: u8, at: u8) {
        let value = self.disk.values.values_mut().nth(damaged.into());
        if let Some(byte) = value.and_then(|value| value.get_mut(usize::from(at))) {
            *byte ^= 1;
        }
        self.restarts += 1;
        let mut setup = self.tape.setup(&self.stage.charter, &self.disk);
        setup.seed[0] ^= self.restarts;
        (setup.pinned_key, setup.now_ms) = (self.key, self.now_ms);
        self.machine = (self.tape.build)(setup);
        // Across a restart it relies on its peers to tell the time, and these may all lie.
        self.said.clear();
    }

    fn bend(&mut self, recipe: &[u8]) -> Option<()> {
        self.play(self.rest.iter().position(|(_, event)| message_in(event).is_some())?);
        let (now_ms, event) = self.rest.split_off_first()?;
        let (from, bytes) = message_in(event)?;
        self.now_ms = self.now_ms.max(*now_ms);
        let scene = self.forger.scene(self.now_ms, 0);
        let mut message = vary(scene, Some(&Message::decode(bytes).ok()?), recipe)?;
        self.forger.sign_throughout(&from, &mut message);
        self.hear(from, &message);
        Some(())
    }

    fn model(&self, model: Model) -> Option<Message> {
        let mut coming = self.rest.iter().filter_map(|(_, event)| Some(message_in(event)?.1));
        let bytes = match model {
            Model::Nothing => None,
            Model::Coming(ahead) => coming.nth(ahead),
            Model::Recent(back) => self.recent.get(back),
        };
        Message::decode(bytes?).ok()
    }

    fn sender(&self, index: u8) -> Option<NodeKey> {
        Some(self.senders[usize::from(index).checked_rem(self.senders.len())?])
    }

    fn tell(&mut self, model: Model, senders: Senders, recipe: &[u8], round: u64) -> Option<()> {
        let scene = self.forger.scene(self.now_ms, round);
        let mut message = vary(scene, self.model(model).as_ref(), recipe)?;
        let chosen = |index: &u8| match senders {
            Senders::One(one) | Senders::Forging(one) => self.sender(one) == self.sender(*index),
            Senders::All => true,
            Senders::AllBut(one) => self.sender(one) != self.sender(*index),
        };
        for index in (0..self.senders.len() as u8).filter(chosen).collect::<Vec<_>>() {
            let from = self.sender(index)?;
            if !matches!(senders, Senders::Forging(_)) {
                self.forger.sign_throughout(&from, &mut message);
            }
            self.hear(from, &message);
        }
        Some(())
    }

    fn hear(&mut self, from: NodeKey, message: &Message) {
        self.handle(Event::Message { from, bytes: message.encode() });
    }

    fn remember(&mut self, bytes: &Bytes) {
        if !self.is_besieged {
            self.recent.truncate(MAX_REMEMBERED - 1);
            self.recent.push_front(bytes.clone());
        }
    }

    fn handle(&mut self, event: Event) {
        if let Some((_, bytes)) = message_in(&event) {
            self.remember(bytes);
        }
        for action in self.machine.handle(self.now_ms, event, &self.disk) {
            self.forger.watch(&action);
            match action {
                Action::Send { bytes, .. } => self.check_sent(&bytes),
                Action::Put(label, value) => drop(self.disk.values.insert(label, value)),
                Action::Erase(label) => drop(self.disk.values.remove(&label)),
                Action::Record(outcomes) => {
                    outcomes.iter().for_each(|&(epoch, it)| self.check_recorded(epoch, it));
                    self.disk.outcomes.extend(outcomes);
                }
                Action::Pin(key) => assert_eq!(self.key.replace(key), None, "a second key"),
                _ => {}
            }
        }
    }

    fn check_sent(&mut self, bytes: &Bytes) {
        self.remember(bytes);
        let message = Message::decode(bytes).expect("an honest message decodes");
        self.forger.overhear(&message);
        let (verb, motion) = match message {
            Message::Decide { motion, .. } => ("decided", motion),
            Message::Stamp { motion, .. } => ("stamped", motion),
            Message::Election(message) => match *message {
                election::Message::Nominate { motion, .. } => ("nominated", motion),
                election::Message::Second { nominated, .. } => ("seconded", nominated.motion),
                _ => return,
            },
            _ => return,
        };
        let before_bytes = PeakAlloc.current_usage();
        let first = self.said.entry((verb, motion.slot())).or_insert_with(|| motion.clone());
        self.said_bytes += PeakAlloc.current_usage().saturating_sub(before_bytes);
        assert_eq!(*first, motion, "it {verb} twice in a slot");
    }

    fn heap_bytes(&self) -> usize {
        PeakAlloc.current_usage().saturating_sub(self.said_bytes)
    }

    fn check_recorded(&self, epoch: u64, outcome: Outcome) {
        let Outcome::Signed { level_mm, signature } = outcome else { return };
        let charter = &self.stage.charter;
        let reading = Reading::new(charter.reach, charter.schedule, epoch, level_mm);
        let signed = SignedReading { reading, signature };
        let is_genuine = |key| signed.verify(&key).is_ok();
        let is_known = self.stage.readings.get(&epoch) == Some(&outcome);
        assert!(is_known || self.key.is_some_and(is_genuine), "it recorded a forgery");
    }
}

fn message_in(event: &Event) -> Option<(NodeKey, &Bytes)> {
    if let Event::Message { from, bytes } = event { Some((*from, bytes)) } else { None }
}
