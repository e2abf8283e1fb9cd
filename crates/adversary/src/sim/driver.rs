//! The simulator's side of the contract in `basin_protocol::machine`: it feeds machines their
//! events and carries out their actions, granting no more than the daemon does.

use std::mem;

use basin_protocol::machine::{MAX_MESSAGE_BYTES, Severity};
use basin_protocol::{Action, Event, Lane, Setup};
use basin_reading::NodeKey;
use bytes::Bytes;
use rand::Rng;
use zeroize::Zeroizing;

use super::disk::Write;
use super::network::{Flight, Progress, chance};
use super::node::Process;
use super::trace::describe;
use super::{Envelope, EpochRecord, Fate, NodeId, Served, US_PER_MS, World};

/// How long the transport keeps trying to deliver a bulk message.
const BULK_LIFETIME_MS: u64 = 10_000;

/// Something on the agenda.
pub(super) enum Step {
    /// A true tick, at which the observer notes who is out.
    Tick,
    FirstStart(NodeId),
    Wake(NodeId),
    Transmit(Box<Flight>),
    Arrive(Box<Flight>),
}

impl World {
    pub(super) fn take(&mut self, step: Step) {
        match step {
            Step::Tick => self.note_who_is_out(),
            Step::FirstStart(id) if self.nodes[id].deaths_us.is_empty() => self.start(id),
            Step::FirstStart(_) => {}
            Step::Wake(id) => self.wake(id),
            Step::Transmit(flight) => self.transmit(flight),
            Step::Arrive(flight) => self.arrive(&flight),
        }
    }

    /// Starts a node on whatever its disk holds, unless it is up.
    pub fn start(&mut self, id: NodeId) {
        if self.nodes[id].is_up() {
            return;
        }
        self.say_of(id, "starts");
        self.record().down.insert(id);
        let node = &mut self.nodes[id];
        let machine = (node.program)(Setup {
            charter: self.charter.clone(),
            identity: node.identity.clone(),
            pinned_key: node.pinned_key,
            contacts: node.contacts.clone(),
            saved: node.disk.values.clone(),
            seed: Zeroizing::new(self.dice.r#gen()),
            now_ms: node.clock_ms(self.now_us),
        });
        node.process = Some(Process {
            machine,
            peers: Default::default(),
            unsynced: Vec::new(),
            synced_us: 0,
            wake_us: None,
            backlog: None,
        });
        self.set_alarm(id, self.now_us);
    }

    fn wake(&mut self, id: NodeId) {
        let Some(process) = &mut self.nodes[id].process else { return };
        if process.wake_us == Some(self.now_us) {
            process.wake_us = None;
            self.handle(id, Event::Wake);
        }
    }

    /// Puts the machine's next wake on the agenda, at `earliest_us` or later.
    pub(super) fn set_alarm(&mut self, id: NodeId, earliest_us: u64) {
        let node = &mut self.nodes[id];
        let Some(process) = &mut node.process else { return };
        let true_ms = process.machine.wake_at_ms().saturating_add_signed(-node.clock_offset_ms);
        let at_us = true_ms.saturating_mul(US_PER_MS).max(earliest_us);
        if process.wake_us != Some(at_us) {
            process.wake_us = Some(at_us);
            self.schedule(at_us, Step::Wake(id));
        }
    }

    pub(super) fn handle(&mut self, id: NodeId, event: Event) {
        let node = &mut self.nodes[id];
        let clock_ms = node.clock_ms(self.now_us);
        let Some(process) = &mut node.process else { return };
        if let Some(backlog) = &mut process.backlog {
            return backlog.push(event);
        }
        // A machine that asks to be woken in the past must not stop time.
        let earliest_us = self.now_us + if matches!(event, Event::Wake) { US_PER_MS } else { 0 };
        let mut samples = Vec::new();
        for action in process.machine.handle(clock_ms, event, &node.disk) {
            if self.nodes[id].fuse.as_mut().is_some_and(|fuse| fuse(&action)) {
                return self.crash(id);
            }
            self.act(id, action, &mut samples);
        }
        self.sync(id);
        self.set_alarm(id, earliest_us);
        samples.into_iter().for_each(|sample| self.handle(id, sample));
    }

    fn act(&mut self, id: NodeId, action: Action, samples: &mut Vec<Event>) {
        let node = &mut self.nodes[id];
        let Some(process) = &mut node.process else { return };
        match action {
            Action::Sample(epoch) => {
                let Some(level_mm) = (node.gauge)(epoch) else { return };
                samples.push(Event::Sample { epoch, level_mm });
                if node.honest {
                    self.history.epoch_mut(epoch).samples.insert(id, level_mm);
                }
            }
            Action::Send { to, bytes, lane } => self.send(id, &to, &bytes, lane),
            Action::Put(label, value) => process.unsynced.push(Write::Put(label, value)),
            Action::Erase(label) => process.unsynced.push(Write::Erase(label)),
            Action::Record(outcomes) => process
                .unsynced
                .extend(outcomes.into_iter().map(|(epoch, outcome)| Write::Record(epoch, outcome))),
            Action::Pin(key) => {
                node.pinned_key = Some(key);
                if node.honest {
                    self.history.note_key(key);
                }
            }
            Action::Roster(key, signed) => {
                if node.honest {
                    self.history.note_key(key);
                    self.history.note_roster(&signed);
                }
                let (generation, from) = (signed.roster.generation, signed.roster.from_epoch);
                if node.roster.as_ref().is_none_or(|held| held.roster.generation <= generation) {
                    node.roster = Some(*signed);
                }
                self.say_of(id, format_args!("serves generation {generation} from {from}"));
            }
            Action::Peers(members) => process.peers = members.iter().map(|m| m.key).collect(),
            Action::Ruling(ruling) => node.rulings.push(ruling),
            Action::Notice(severity, text) => {
                if severity == Severity::Alarm && node.honest {
                    self.history.alarms.push((id, text.clone()));
                }
                self.say_of(id, format_args!("{severity:?}: {text}"));
            }
        }
    }

    fn sync(&mut self, id: NodeId) {
        let Some(process) = &mut self.nodes[id].process else { return };
        let writes = mem::take(&mut process.unsynced);
        if writes.iter().any(|write| !matches!(write, Write::Erase(_))) {
            process.synced_us = process.synced_us.max(self.now_us) + self.plan.sync_us;
        }
        let at_us = process.synced_us;
        writes.into_iter().for_each(|write| self.make_durable(id, write, at_us));
    }

    pub(super) fn make_durable(&mut self, id: NodeId, write: Write, at_us: u64) {
        match &write {
            Write::Put(label, _) => self.say_of(id, format_args!("saves {}", label.0)),
            Write::Erase(label) => self.say_of(id, format_args!("erases {}", label.0)),
            &Write::Record(epoch, outcome) => {
                self.say_of(id, format_args!("records {epoch}: {outcome:?}"));
                let served = Served { node: id, at_ms: at_us / US_PER_MS, outcome };
                self.history.epoch_mut(epoch).served.push(served);
            }
        }
        self.nodes[id].disk.apply(write);
    }

    fn send(&mut self, from: NodeId, to: &[NodeKey], bytes: &Bytes, lane: Lane) {
        self.sync(from);
        self.trace.absorb(self.now_us, from, bytes);
        let peers = to.iter().filter(|key| self.nodes[from].talks_to(key));
        let receivers: Vec<NodeId> =
            peers.filter_map(|key| self.holders.get(key)).flatten().copied().collect();
        if self.is_tracing() {
            self.say_of(from, format_args!("sends to {receivers:?}: {}", describe(bytes)));
        }
        for to in receivers.into_iter().filter(|&to| to != from) {
            let sent_ms = self.now_ms();
            self.post(Envelope { from, to, bytes: bytes.clone(), lane, sent_ms });
        }
    }

    fn post(&mut self, envelope: Envelope) {
        let link = self.network.link(envelope.from, envelope.to);
        let mut lost = envelope.bytes.len() > MAX_MESSAGE_BYTES;
        lost |= chance(&mut self.dice, link.drop_ppm);
        let mut held_ms = 0;
        for filter in &mut self.filters {
            match filter(&envelope) {
                Fate::Pass => {}
                Fate::Drop => lost = true,
                Fate::DelayMs(delay_ms) => held_ms += delay_ms,
            }
        }
        if lost {
            return self.note_loss(&envelope);
        }
        let sender = &mut self.nodes[envelope.from];
        sender.uplink.traffic.messages += 1;
        let synced_us = sender.process.as_ref().map_or(0, |process| process.synced_us);
        let at_us = synced_us.max(self.now_us) + held_ms * US_PER_MS;
        let flight = Box::new(Flight {
            sender_life: sender.deaths_us.len(),
            sender_clock_ms: sender.clock_ms(self.now_us),
            missing_bytes: envelope.bytes.len(),
            tries: 0,
            left_us: 0,
            envelope,
        });
        if chance(&mut self.dice, link.duplicate_ppm) {
            self.schedule(at_us, Step::Transmit(flight.clone()));
        }
        self.schedule(at_us, Step::Transmit(flight));
    }

    fn transmit(&mut self, mut flight: Box<Flight>) {
        let Envelope { from, to, lane, sent_ms, .. } = flight.envelope;
        let lifetime_ms = match lane {
            Lane::Urgent => self.plan.period_ms,
            Lane::Bulk => BULK_LIFETIME_MS,
        };
        let expired = flight.tries > 0 && self.now_ms() > sent_ms + lifetime_ms;
        if expired || !self.nodes[from].lived_until(flight.sender_life, self.now_us) {
            return self.note_loss(&flight.envelope);
        }
        // Liars collude over a perfect network of their own.
        if !self.nodes[from].honest && !self.nodes[to].honest {
            return self.schedule(self.now_us + 1, Step::Arrive(flight));
        }
        if !self.nodes[to].is_up() {
            return;
        }
        let uplink = &mut self.nodes[from].uplink;
        match self.network.transmit(self.now_us, &mut flight, uplink, &mut self.dice) {
            Progress::ArrivesAtUs(at_us) => self.schedule(at_us, Step::Arrive(flight)),
            Progress::RetryAtUs(at_us) => self.schedule(at_us, Step::Transmit(flight)),
        }
    }

    fn arrive(&mut self, flight: &Flight) {
        let envelope = &flight.envelope;
        let (sender, receiver) = (&self.nodes[envelope.from], &self.nodes[envelope.to]);
        let from = sender.member.key;
        if !sender.lived_until(flight.sender_life, flight.left_us) || !receiver.talks_to(&from) {
            return;
        }
        if envelope.lane == Lane::Urgent && sender.honest && receiver.honest {
            let took_ms = receiver.clock_ms(self.now_us).saturating_sub(flight.sender_clock_ms);
            self.note_delay(envelope, took_ms);
        }
        if self.is_tracing() {
            let what = describe(&envelope.bytes);
            let kind = what.split_whitespace().next().unwrap_or_default();
            self.say_of(envelope.to, format_args!("hears {}: {kind}", envelope.from));
        }
        self.nodes[envelope.to].uplink.acknowledge();
        self.handle(envelope.to, Event::Message { from, bytes: envelope.bytes.clone() });
    }
}

/// The observer's notes.
impl World {
    /// The record of the epoch that is open.
    pub(super) fn record(&mut self) -> &mut EpochRecord {
        self.history.epoch_mut(self.epoch())
    }

    fn note_who_is_out(&mut self) {
        let record = self.history.epoch_mut(self.epoch());
        for (id, node) in self.nodes.iter().enumerate() {
            if !node.is_up() || node.is_paused() {
                record.down.insert(id);
            } else if node.honest && node.status().is_some_and(|status| !status.caught_up) {
                record.behind.insert(id);
            }
            if node.clock_offset_ms.unsigned_abs() > self.plan.delta_ms / 2 {
                record.down.insert(id);
            }
        }
        self.network.cuts.iter().for_each(|&(from, to)| record.note_late(from, to));
        self.schedule(self.now_us + self.plan.period_ms * US_PER_MS, Step::Tick);
    }

    fn note_delay(&mut self, envelope: &Envelope, took_ms: u64) {
        if took_ms >= self.plan.delta_ms {
            self.note_loss(envelope);
        } else if took_ms > self.plan.delta_ms / 2 {
            let epoch = self.charter.schedule.epoch_at(envelope.sent_ms);
            self.history.epoch_mut(epoch).slow.insert((envelope.from, envelope.to));
        }
    }

    fn note_loss(&mut self, envelope: &Envelope) {
        // A clock that is a little ahead sends an epoch's first messages before the true tick.
        for sent_ms in [envelope.sent_ms, envelope.sent_ms + self.plan.delta_ms] {
            let epoch = self.charter.schedule.epoch_at(sent_ms);
            self.history.epoch_mut(epoch).note_late(envelope.from, envelope.to);
        }
    }

    pub(super) fn say_of(&mut self, id: NodeId, what: impl std::fmt::Display) {
        self.say(format_args!("{id:>2} {what}"));
    }
}
