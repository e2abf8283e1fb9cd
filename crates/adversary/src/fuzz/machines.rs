//! One station or witness in a live state, at the mercy of its peers.
//!
//! An input picks a [`Tape`] and a place on it, and is then a script: play on, lose an event, vary
//! a message, send the machine's own words back, invent others, step the clock, restart.
//!
//! In [`station`] and [`witness`] the script holds every identity. That is far more than the
//! promises bear, so only a node's own duties are checked. It never speaks twice in a slot, records
//! no forgery, sends nothing oversized or malformed, and lets its driver sleep. It blames whoever
//! sends it what does not decode, or a forgery of what it would have saved. In [`siege`] the script
//! holds only as many as may lie, and is repeated for as long as the node's memory or disk grows.

use std::collections::{BTreeMap, VecDeque};
use std::sync::LazyLock;

use basin_protocol::agreement::{Echo, Proposal, Step};
use basin_protocol::consensus::{self, Backed, Ballot};
use basin_protocol::log::{self, Erasure, Post, Record};
use basin_protocol::machine::MAX_MESSAGE_BYTES;
use basin_protocol::signing::Call;
use basin_protocol::statement::{Digest, encode};
use basin_protocol::verdict::Verdict;
use basin_protocol::wire::{Message, ToStation, ToWitness};
use basin_protocol::{Action, Event, Identity, Machine, Node, Now, Role};
use basin_reading::{Epoch, GroupKey, NodeKey, Outcome, Reading, SignedReading};
use bytes::Bytes;
use peak_alloc::PeakAlloc;

use super::forger::Forger;
use super::script::{Model, Move, Senders};
use super::tape::{self, STAGE, Stage, Tape, message_in};
use super::{lines, noise};
use crate::sim::Disk;

const ECHOED: &str = "echoed";

const MAX_MOVES: usize = 64;
/// More than any table of slots or epochs holds that is quick to fill.
const BARRAGE_ROUNDS: u64 = 40;
const SWEPT_FIELDS: usize = 48;
const MAX_REMEMBERED: usize = 32;
/// So that what the last move did has time to show.
const ALARMS_AFTERWARDS: u8 = 12;
/// A machine that asks to be woken at once more often than this would keep a processor busy.
const MAX_WAKES_AT_ONCE: usize = 64;

const SIEGE_MOVES: usize = 4;
const SIEGE_ROUNDS_AT_A_TIME: u64 = 48;
/// A station's usual size is several times this.
const MAX_GROWTH_BYTES: usize = 1 << 20;

static LIBRARY: LazyLock<Vec<Vec<u8>>> = LazyLock::new(tape::messages);

pub fn station(input: &[u8]) {
    run(Role::Station, input);
}

pub fn witness(input: &[u8]) {
    run(Role::Witness, input);
}

fn run(role: Role, input: &[u8]) {
    let Some((mut life, script)) = Life::open(role, input, Stage::everybody) else { return };
    lines(script).take(MAX_MOVES).for_each(|line| _ = life.make(line, 0));
    life.wait_for_alarms(ALARMS_AFTERWARDS);
    life.node.status();
}

/// It measures nothing unless [`PeakAlloc`] is the program's allocator, and one thread runs.
pub fn siege(input: &[u8]) {
    let Some((role, input)) = input.split_first() else { return };
    let role = [Role::Station, Role::Witness][usize::from(role % 2)];
    let Some((mut life, script)) = Life::open(role, input, Stage::liars) else { return };
    LazyLock::force(&LIBRARY);
    life.is_besieged = true;
    let (before_bytes, mut most_bytes) = (PeakAlloc.current_usage(), 0);
    for first in (1..).step_by(SIEGE_ROUNDS_AT_A_TIME as usize) {
        for round in first..first + SIEGE_ROUNDS_AT_A_TIME {
            lines(script).take(SIEGE_MOVES).for_each(|line| _ = life.make(line, round));
        }
        let grown_bytes = PeakAlloc.current_usage().saturating_sub(before_bytes);
        assert!(grown_bytes < MAX_GROWTH_BYTES, "it grows without bound");
        if grown_bytes <= most_bytes {
            return;
        }
        most_bytes = grown_bytes;
    }
}

/// Some place on some tape, and moves at random.
pub fn draw(seed: u64) -> Vec<u8> {
    noise(seed, 48)
}

struct Life {
    stage: &'static Stage,
    tape: &'static Tape,
    rest: &'static [(Now, Event)],
    node: Node,
    forger: Forger,
    /// The peers that the script speaks for.
    senders: Vec<NodeKey>,
    disk: Disk,
    key: Option<GroupKey>,
    now: Now,
    /// The newest first.
    recent: VecDeque<Bytes>,
    /// What it has put its name to since it started, by the kind of statement, the slot and the round.
    said: BTreeMap<(&'static str, u64, u64), Digest>,
    /// If so nothing is noted here that grows, and the script has no power but a liar's.
    is_besieged: bool,
}

/// What an event led to.
#[derive(Default)]
struct Reaction {
    blamed: Vec<NodeKey>,
    has_saved: bool,
}

impl Life {
    /// Plays a tape up to the place that the input's first bytes name. Returns the others too.
    fn open(
        role: Role,
        input: &[u8],
        forger: fn(&Stage, &Identity) -> Forger,
    ) -> Option<(Self, &[u8])> {
        let (&[tape, place], script) = input.split_first_chunk()?;
        let stage = &*STAGE;
        let has_role = |tape: &&Tape| tape.role == role;
        let tape = stage.tapes.iter().filter(has_role).cycle().nth(tape.into())?;
        let (forger, me) = (forger(stage, &tape.identity), tape.identity.key());
        let everybody = stage.identities.iter().map(|identity| identity.key());
        let mut life = Self {
            senders: everybody.filter(|key| *key != me && forger.holds(key)).collect(),
            node: tape.start(&stage.charter, &tape.disk, tape.pinned_key, tape.started),
            disk: tape.disk.clone(),
            key: tape.pinned_key,
            now: tape.started,
            rest: &tape.events,
            recent: VecDeque::new(),
            said: BTreeMap::new(),
            is_besieged: false,
            stage,
            tape,
            forger,
        };
        life.play(1 + tape.events.len() * usize::from(place) / 256);
        Some((life, script))
    }

    fn make(&mut self, line: &[u8], round: u64) -> Option<()> {
        let (next, recipe) = Move::read(line)?;
        let scene = self.forger.scene(self.now.unix_ms, round);
        match next {
            Move::Tell(model, senders) => self.tell(model, senders, recipe, round)?,
            Move::Want => _ = self.handle(Event::Wanted(scene.make(&[], recipe)?)),
            Move::Barrage(model, sender) if self.is_besieged => {
                self.tell(model, Senders::One(sender), recipe, round)?;
            }
            Move::Play(events) => self.play(events),
            Move::WaitForAlarms(alarms) => self.wait_for_alarms(alarms),
            _ if self.is_besieged => {}
            Move::Lose(events) => self.rest = self.rest.get(events..)?,
            Move::Wait { quarter_deltas } => {
                let step_ms = quarter_deltas * self.stage.charter.settings.delta_ms / 4;
                self.advance_to(self.now.unix_ms + step_ms);
                self.handle(Event::Wake);
            }
            Move::Bend => {
                let (from, bytes) = self.next_message()?;
                self.bend(from, bytes, recipe)?;
            }
            Move::Sweep => {
                let (from, bytes) = self.next_message()?;
                for field in 0..bytes.len().div_ceil(4).min(SWEPT_FIELDS) as u8 {
                    self.bend(from, bytes, &[&[field, 0], recipe.get(..2)?].concat());
                }
                self.bend(from, bytes, &[]);
            }
            Move::Barrage(model, sender) => {
                (1..=BARRAGE_ROUNDS)
                    .try_for_each(|round| self.tell(model, Senders::One(sender), recipe, round))?;
            }
            Move::Garble(model, sender) => {
                let (from, bytes) = (self.sender(sender)?, [self.model(model), recipe].concat());
                let is_malformed = Message::decode(&bytes).is_err();
                let blamed = self.handle(Event::Message { from, bytes: bytes.into() }).blamed;
                assert!(!is_malformed || blamed == [from], "nobody is blamed for garbage");
            }
            Move::Sample => {
                let (epoch, level_mm) = scene.make(&[], recipe)?;
                self.handle(Event::Sample { epoch, level_mm });
            }
            Move::Order => {
                let mut order = scene.make(&[], recipe)?;
                self.forger.order(&mut order);
                self.handle(Event::Order(encode(&order).into()));
            }
            Move::Restart { damaged } => self.restart(damaged, recipe),
        }
        Some(())
    }

    fn advance_to(&mut self, unix_ms: u64) {
        let step_ms = unix_ms.saturating_sub(self.now.unix_ms);
        self.now.unix_ms += step_ms;
        self.now.monotonic_ms += step_ms;
    }

    fn play(&mut self, events: usize) {
        let (played, rest) = self.rest.split_at(events.min(self.rest.len()));
        self.rest = rest;
        for (now, event) in played {
            self.advance_to(now.unix_ms);
            self.handle(event.clone());
        }
    }

    fn wait_for_alarms(&mut self, alarms: u8) {
        for _ in 0..alarms {
            let latest_ms = self.now.unix_ms + self.stage.charter.schedule.period_ms;
            self.advance_to(self.node.wake_at_ms().min(latest_ms));
            let sleeps = (0..MAX_WAKES_AT_ONCE).any(|_| {
                self.handle(Event::Wake);
                self.node.wake_at_ms() > self.now.unix_ms
            });
            assert!(sleeps, "it never sleeps");
        }
    }

    /// A value that is damaged may still decode.
    fn restart(&mut self, damaged: u8, recipe: &[u8]) {
        let scene = self.forger.scene(self.now.unix_ms, 0);
        if let Some((label, value)) = self.disk.values.iter_mut().nth(damaged.into()) {
            let is = |prefix| label.0.starts_with(prefix);
            let varied = if is("post-") || is("secret-part-") {
                scene.vary::<Post>(value, recipe)
            } else if is("permit-") || is("lock-epochs-") {
                scene.vary::<Backed<Verdict>>(value, recipe)
            } else if is("lock-log-") {
                scene.vary::<Backed<Record>>(value, recipe)
            } else if is("proposals-") {
                scene.vary::<Vec<Proposal>>(value, recipe)
            } else if is("erasure") {
                scene.vary::<Erasure>(value, recipe)
            } else {
                let at = usize::from(*recipe.first().unwrap_or(&0)).min(value.len());
                Some([&value[..at], recipe, value.get(at + recipe.len()..).unwrap_or(&[])].concat())
            };
            **value = varied.unwrap_or_default();
        }
        self.said.retain(|(kind, ..), _| *kind != ECHOED);
        self.advance_to(self.now.unix_ms + 1);
        self.node = self.tape.start(&self.stage.charter, &self.disk, self.key, self.now);
        self.handle(Event::Wake);
    }

    /// Plays up to the tape's next message, and takes that off it.
    fn next_message(&mut self) -> Option<(&'static NodeKey, &'static Bytes)> {
        self.play(self.rest.iter().position(|(_, event)| message_in(event).is_some())?);
        let (now, event) = self.rest.split_off_first()?;
        self.advance_to(now.unix_ms);
        if let Event::Message { from, bytes } = event { Some((from, bytes)) } else { None }
    }

    /// A message arrives changed, and every other time first with false signatures.
    fn bend(&mut self, from: &NodeKey, bytes: &[u8], recipe: &[u8]) -> Option<()> {
        let mut message = self.forger.scene(self.now.unix_ms, 0).make(bytes, recipe)?;
        self.forger.sign(from, &mut message);
        // These are wanted by their hash, and a greeting's answer has parts that are sound alone.
        let is_whole = match &message {
            Message::Log(log::Message::Post(post)) => !matches!(**post, Post::Dealing(_)),
            Message::Welcome(_) => false,
            _ => true,
        };
        let forgery =
            self.forger.spoil(from, &message).filter(|_| is_whole && recipe.len() % 2 == 1);
        // Any call makes a station echo a permit that it already holds, and save that proposal.
        if let Some(Message::ToStation(ToStation::Signing { call, .. })) = &forgery {
            let call = Call { attempt: None, ..call.clone() };
            self.hear(*from, &Message::ToStation(ToStation::Signing { permit: None, call }));
        }
        let to_forgery = forgery.map(|forgery| self.hear(*from, &forgery));
        let has_saved = self.hear(*from, &message).has_saved;
        if let Some(reaction) = to_forgery {
            assert!(!reaction.has_saved, "it saved a forgery of {message:?}");
            let is_blamed = reaction.blamed.contains(from);
            // This is signed over the newest recovery, and an honest peer may know of another.
            if matches!(&message, Message::Log(log::Message::Post(it)) if matches!(**it, Post::Wiped(_)))
            {
                assert!(!has_saved || !is_blamed, "blame for {message:?}");
            } else {
                assert!(!has_saved || is_blamed, "no blame for {message:?}");
            }
        }
        Some(())
    }

    fn model(&self, model: Model) -> &[u8] {
        let mut coming = self.rest.iter().filter_map(|(_, event)| message_in(event));
        let bytes = match model {
            Model::Nothing => None,
            Model::Coming(ahead) => coming.nth(ahead),
            Model::Recent(back) => self.recent.get(back),
            Model::Any(number) => return &LIBRARY[number % LIBRARY.len()],
        };
        bytes.map_or(&[], |bytes| bytes)
    }

    fn sender(&self, index: u8) -> Option<NodeKey> {
        Some(self.senders[usize::from(index).checked_rem(self.senders.len())?])
    }

    fn tell(&mut self, model: Model, senders: Senders, recipe: &[u8], round: u64) -> Option<()> {
        let scene = self.forger.scene(self.now.unix_ms, round);
        let mut message = scene.make(self.model(model), recipe)?;
        let senders = match senders {
            Senders::One(one) => vec![self.sender(one)?],
            Senders::All => self.senders.clone(),
            Senders::Stranger => vec![NodeKey(Digest::of("stranger", &round).0)],
        };
        for from in senders {
            self.forger.sign(&from, &mut message);
            self.hear(from, &message);
        }
        Some(())
    }

    fn hear(&mut self, from: NodeKey, message: &Message) -> Reaction {
        self.handle(Event::Message { from, bytes: message.encode() })
    }

    fn remember(&mut self, bytes: &Bytes) {
        if !self.is_besieged {
            self.recent.truncate(MAX_REMEMBERED - 1);
            self.recent.push_front(bytes.clone());
        }
    }

    /// Does a driver's work for the event, and for what the machine then says to itself.
    fn handle(&mut self, event: Event) -> Reaction {
        let (me, mut reaction) = (self.tape.identity.key(), Reaction::default());
        message_in(&event).into_iter().for_each(|bytes| self.remember(bytes));
        let mut events = VecDeque::from([event]);
        while let Some(event) = events.pop_front() {
            for action in self.node.handle(self.now, event, &self.disk) {
                self.forger.watch(&action);
                match action {
                    Action::Send { to, bytes, .. } => {
                        self.check_sent(&bytes);
                        events
                            .extend(to.contains(&me).then_some(Event::Message { from: me, bytes }));
                    }
                    Action::Put(label, value) => {
                        reaction.has_saved = true;
                        self.disk.values.insert(label, value);
                    }
                    Action::Erase(label) => _ = self.disk.values.remove(&label),
                    Action::Record(outcomes) => {
                        outcomes.iter().for_each(|&(epoch, it)| self.check_recorded(epoch, it));
                        self.disk.outcomes.extend(outcomes);
                    }
                    Action::RecordMissed(runs) => {
                        let entries =
                            runs.into_iter().map(|(run, it)| ((*run.end(), *run.start()), it));
                        self.disk.missed.extend(entries);
                    }
                    Action::RecordPage(signed) => {
                        assert!(self.key.is_some_and(|key| signed.verify(&key).is_ok()));
                        self.disk.pages.insert(signed.page.first_epoch, *signed);
                    }
                    Action::Pin(key) => assert_eq!(self.key.replace(key), None, "a second key"),
                    Action::Blame(culprit, _) => reaction.blamed.push(culprit),
                    _ => {}
                }
            }
        }
        reaction
    }

    fn check_sent(&mut self, bytes: &Bytes) {
        self.remember(bytes);
        assert!(bytes.len() <= MAX_MESSAGE_BYTES, "it sent {} bytes", bytes.len());
        let Message::ToWitness(message) = Message::decode(bytes).expect("its messages decode")
        else {
            return;
        };
        let of_level = |level_mm: i32| Digest::of("level", &level_mm);
        let prevote = |kind, it: Ballot| ((kind, it.span.first, it.round), it.value);
        let (slot, value) = match message {
            // A station that restarts may echo another level, though it signs no second one (A6).
            ToWitness::Echo(Echo { proposal: it, .. }) => {
                ((ECHOED, it.epoch, it.generation), of_level(it.level_mm))
            }
            ToWitness::Report { epoch, report, .. } => {
                (("reported", epoch, 0), of_level(report.level_mm))
            }
            ToWitness::Choosing { epoch, generation, step: Step::View(_, signature) } => {
                (("closed", epoch, generation), Digest::of("view", &signature))
            }
            ToWitness::Epochs(consensus::Message::Prevote(it, _)) => prevote("prevoted", it),
            ToWitness::Records(message) => match *message {
                consensus::Message::Prevote(it, _) => prevote("prevoted a record", it),
                _ => return,
            },
            _ => return,
        };
        if !self.is_besieged {
            assert_eq!(*self.said.entry(slot).or_insert(value), value, "twice: {slot:?}");
        }
    }

    fn check_recorded(&self, epoch: Epoch, outcome: Outcome) {
        let Outcome::Signed { level_mm, signature } = outcome else { return };
        let charter = &self.stage.charter;
        let reading = Reading::new(charter.reach, charter.schedule, epoch, level_mm);
        let is_genuine = SignedReading { reading, signature }.verify(&self.stage.key).is_ok();
        assert!(is_genuine, "it recorded a forgery");
    }
}
