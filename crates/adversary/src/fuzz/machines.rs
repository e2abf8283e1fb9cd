//! A station or a witness in a live state, at the mercy of peers who hold every identity.
//!
//! An input picks a [`Tape`] and is then a script: play on, lose an event, bend the next message,
//! invent one, step the clock. Bent and invented messages are validly signed unless the script says
//! otherwise. That is far more than the promises bear, so only a node's own duties are checked: it
//! never speaks twice in a slot, records no forgery, and sends nothing oversized or malformed.

use std::collections::BTreeMap;

use arbitrary::{Arbitrary, Unstructured};
use basin_protocol::keeper::Order;
use basin_protocol::motion::{Motion, Slot};
use basin_protocol::wire::Message;
use basin_protocol::{Action, Event, Identity, Machine, Setup, Station, Witness};
use basin_reading::{GroupKey, Outcome, Reading, SignedReading};
use serde::de::DeserializeOwned;

use super::oracle::Oracle;
use super::tape::{STAGES, Stage, Tape};
use crate::sim::Disk;

const BARRAGE_EPOCHS: u64 = 140;
const MAX_MOVES: usize = 48;
/// So that what the last move did has time to show.
const EVENTS_AFTERWARDS: usize = 12;

/// Bytes to add to those at some places.
type Bend = [(u16, u8); 2];

#[derive(Arbitrary)]
enum Move {
    Play(u8),
    Lose,
    Bend {
        bend: Bend,
        sender: Option<u8>,
        signed: bool,
    },
    Invent {
        sender: u8,
        signed: bool,
    },
    /// The same from everybody, which makes quorums.
    InventFromAll,
    /// The same about one past epoch after another, which fills whatever is kept by epoch.
    Barrage {
        sender: u8,
    },
    Wait {
        quarter_deltas: i8,
    },
    WaitForAlarm,
    Sample(i32),
    Want,
    Order,
}

pub fn station(input: &[u8]) {
    run(input, |stage| &stage.stations, |setup| Box::new(Station::new(setup))).ok();
}

pub fn witness(input: &[u8]) {
    run(input, |stage| &stage.witnesses, |setup| Box::new(Witness::new(setup))).ok();
}

/// Every tape, played for a while.
pub fn seeds() -> Vec<Vec<u8>> {
    let tapes = STAGES.iter().map(|stage| stage.stations.len().max(stage.witnesses.len())).max();
    let scripts = (0..tapes.unwrap_or(0) as u8).flat_map(|tape| [(0, tape), (1, tape)]);
    scripts.map(|(stage, tape)| vec![stage, tape, 0, 0, 0, 0, 0, 20 + 40 * (tape % 4)]).collect()
}

fn run(
    input: &[u8],
    tapes: fn(&Stage) -> &Vec<Tape>,
    build: fn(Setup) -> Box<dyn Machine>,
) -> arbitrary::Result<()> {
    let mut input = Unstructured::new(input);
    let stage = input.choose(&*STAGES)?;
    let tape = input.choose(tapes(stage))?;
    let mut disk = tape.disk.clone();
    if let Some((which, bend)) = input.arbitrary::<Option<(u8, Bend)>>()? {
        disk.values.values_mut().skip(which.into()).take(1).for_each(|it| apply(bend, it));
    }
    let setup = tape.setup(&stage.charter, &disk);
    let (key, now_ms, said) = (setup.pinned_key, setup.now_ms, BTreeMap::new());
    let mut life =
        Life { stage, rest: &tape.events, machine: build(setup), disk, key, now_ms, said };
    for _ in 0..MAX_MOVES {
        if !input.is_empty() {
            life.make(input.arbitrary()?, &mut input);
        }
    }
    life.play(EVENTS_AFTERWARDS);
    life.machine.status();
    Ok(())
}

fn apply(bend: Bend, bytes: &mut [u8]) {
    for (at, by) in bend {
        if let Some(at) = usize::from(at).checked_rem(bytes.len()) {
            bytes[at] = bytes[at].wrapping_add(by);
        }
    }
}

struct Life {
    stage: &'static Stage,
    rest: &'static [(u64, Event)],
    machine: Box<dyn Machine>,
    disk: Disk,
    key: Option<GroupKey>,
    now_ms: u64,
    /// What it has decided or stamped.
    said: BTreeMap<Slot, Motion>,
}

impl Life {
    fn make(&mut self, next: Move, input: &mut Unstructured) -> Option<()> {
        let (stage, charter) = (self.stage, &self.stage.charter);
        let member = |index: u8| &*stage.identities[usize::from(index) % stage.identities.len()];
        match next {
            Move::Play(events) => self.play(events.into()),
            Move::Lose => self.rest = self.rest.get(1..)?,
            Move::Bend { bend, sender, signed } => {
                let (_, Event::Message { from, bytes }) = self.rest.first()? else { return None };
                let mut bytes = bytes.to_vec();
                apply(bend, &mut bytes);
                let own = stage.identities.iter().find(|identity| identity.key() == *from)?;
                self.tell(sender.map_or(own, member), Message::decode(&bytes).ok()?, signed);
            }
            Move::Invent { sender, signed } => {
                self.tell(member(sender), self.invent(input)?, signed)
            }
            Move::InventFromAll => {
                let message: Message = self.invent(input)?;
                stage.identities.iter().for_each(|from| self.tell(from, message.clone(), true));
            }
            Move::Barrage { sender } => {
                let recipe: [u8; 24] = input.arbitrary().ok()?;
                for age in 0..BARRAGE_EPOCHS {
                    let message = self.invent_about(age, &mut Unstructured::new(&recipe))?;
                    self.tell(member(sender), message, false);
                }
            }
            Move::Wait { quarter_deltas } => {
                let step_ms = i64::from(quarter_deltas) * charter.delta_ms as i64 / 4;
                self.now_ms = self.now_ms.saturating_add_signed(step_ms);
                self.handle(Event::Wake);
            }
            Move::WaitForAlarm => {
                let latest_ms = self.now_ms + charter.schedule.period_ms;
                self.now_ms = self.machine.wake_at_ms().clamp(self.now_ms, latest_ms);
                self.handle(Event::Wake);
            }
            Move::Sample(level_mm) => {
                self.handle(Event::Sample { epoch: self.invent(input)?, level_mm });
            }
            Move::Want => self.handle(Event::Wanted(self.invent(input)?)),
            Move::Order => {
                let order = self.invent::<Order>(input)?.sign(&stage.authority);
                self.handle(Event::Order(order.to_bytes().into()));
            }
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

    fn invent<T: DeserializeOwned>(&self, input: &mut Unstructured) -> Option<T> {
        self.invent_about(0, input)
    }

    fn invent_about<T: DeserializeOwned>(
        &self,
        age_epochs: u64,
        input: &mut Unstructured,
    ) -> Option<T> {
        let points: Vec<_> = self.stage.identities.iter().map(|it| it.key().0).collect();
        let (epoch, now_ms) = (self.stage.charter.schedule.epoch_at(self.now_ms), self.now_ms);
        T::deserialize(&mut Oracle {
            input,
            epoch,
            past: epoch.saturating_sub(age_epochs + 2),
            now_ms,
            points: &points,
        })
        .ok()
    }

    fn tell(&mut self, from: &Identity, mut message: Message, signed: bool) {
        if signed {
            self.stage.sign_throughout(from, &mut message);
        }
        self.handle(Event::Message { from: from.key(), bytes: message.encode() });
    }

    fn handle(&mut self, event: Event) {
        for action in self.machine.handle(self.now_ms, event, &self.disk) {
            match action {
                Action::Send { bytes, .. } => self.check_sent(&bytes),
                Action::Record(outcomes) => {
                    outcomes
                        .iter()
                        .for_each(|&(epoch, outcome)| self.check_recorded(epoch, outcome));
                    self.disk.outcomes.extend(outcomes);
                }
                Action::Pin(key) => assert_eq!(self.key.replace(key), None, "a second key"),
                _ => {}
            }
        }
    }

    fn check_sent(&mut self, bytes: &[u8]) {
        let message = Message::decode(bytes).expect("an honest message decodes");
        if let Message::Decide { motion, .. } | Message::Stamp { motion, .. } = message {
            let first = self.said.entry(motion.slot()).or_insert_with(|| motion.clone());
            assert_eq!(*first, motion, "it spoke twice in a slot");
        }
    }

    fn check_recorded(&self, epoch: u64, outcome: Outcome) {
        let Outcome::Signed { level_mm, signature } = outcome else { return };
        let charter = &self.stage.charter;
        let reading = Reading::new(charter.reach, charter.schedule, epoch, level_mm);
        let is_genuine = |key| SignedReading { reading, signature }.verify(&key).is_ok();
        assert!(self.key.is_some_and(is_genuine), "it recorded a forgery");
    }
}
