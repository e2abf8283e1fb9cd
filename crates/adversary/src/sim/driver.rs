//! The simulator's side of the contract in `basin_protocol::machine`: it feeds machines their
//! events and carries out their actions, granting no more than the daemon does.

use std::mem;

use basin_protocol::machine::Severity;
use basin_protocol::{Action, Event, Setup};
use rand::Rng;
use zeroize::Zeroizing;

use super::disk::Write;
use super::network::Flight;
use super::node::Process;
use super::radios::Leg;
use super::{EpochRecord, NodeId, Served, US_PER_MS, World};

/// Further back than any clock is stepped.
const TAPPED_EPOCHS: u64 = 16;

/// Something on the agenda.
pub(super) enum Step {
    /// A true tick, at which the observer notes who is out.
    Tick,
    FirstStart(NodeId),
    Wake(NodeId),
    Transmit(Box<Flight>),
    Repair(Box<Flight>),
    Arrive(Box<Flight>),
    /// One packet of a message that goes by radio.
    Packet(Leg, Box<Flight>),
}

impl World {
    pub(super) fn take(&mut self, step: Step) {
        match step {
            Step::Tick => {
                self.note_who_is_out();
                self.press_order();
            }
            Step::FirstStart(id) if self.nodes[id].deaths_us.is_empty() => self.first_start(id),
            Step::FirstStart(_) => {}
            Step::Wake(id) => self.wake(id),
            Step::Transmit(flight) => self.transmit(flight),
            Step::Repair(flight) => self.repair(flight),
            Step::Arrive(flight) => self.arrive(flight),
            Step::Packet(leg, flight) => self.carry(leg, flight),
        }
    }

    /// A newcomer has to catch up, but the founders have missed nothing.
    fn first_start(&mut self, id: NodeId) {
        let is_founder = id < self.plan.stations + self.plan.witnesses;
        if is_founder { self.launch(id) } else { self.start(id) }
    }

    /// Starts a node on whatever its disk holds, unless it is up.
    pub fn start(&mut self, id: NodeId) {
        if !self.nodes[id].is_up() {
            self.record().down.insert(id);
        }
        self.launch(id);
    }

    fn launch(&mut self, id: NodeId) {
        if self.nodes[id].is_up() {
            return;
        }
        self.say_of(id, "starts");
        self.record().started.insert(id);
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
            stamps: Default::default(),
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
                let Some(level_mm) = (node.gauge)(epoch) else {
                    self.history.epoch_mut(epoch).sensorless.insert(id);
                    return;
                };
                samples.push(Event::Sample { epoch, level_mm });
                if node.honest {
                    self.history.epoch_mut(epoch).samples.insert(id, level_mm);
                }
            }
            Action::Send { to, bytes, lane } => self.send(id, &to, &bytes, lane),
            Action::Put(label, value) => {
                if !node.honest {
                    self.history.loot.take_saved(&label, &value);
                }
                process.unsynced.push(Write::Put(label, value));
            }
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
                    self.history.note_roster(&signed, self.now_us / US_PER_MS);
                }
                let (generation, from) = (signed.roster.generation, signed.roster.from_epoch);
                if node.roster.as_ref().is_none_or(|held| held.roster.generation <= generation) {
                    node.roster = Some(*signed);
                }
                self.say_of(id, format_args!("serves generation {generation} from {from}"));
            }
            Action::Scorecard(signed) => node.scorecards.push(*signed),
            Action::Peers(members) => {
                process.peers = members.iter().map(|member| member.key).collect();
                self.connect(id);
            }
            // The simulated network has no downlinks to protect.
            Action::Ration(_) => {}
            Action::Ruling(ruling) => node.rulings.push(ruling),
            Action::Notice(severity, text) => {
                if severity == Severity::Alarm && node.honest {
                    self.history.alarms.push((id, text.clone()));
                }
                self.say_of(id, format_args!("{severity:?}: {text}"));
            }
        }
    }

    pub(super) fn sync(&mut self, id: NodeId) {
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
}

/// The observer's notes.
impl World {
    /// The record of the epoch that is open.
    pub(super) fn record(&mut self) -> &mut EpochRecord {
        self.history.epoch_mut(self.epoch())
    }

    /// What befalls a link to a liar is no fault: the liar might as well have done it.
    pub(super) fn are_honest(&self, from: NodeId, to: NodeId) -> bool {
        self.nodes[from].honest && self.nodes[to].honest
    }

    fn note_who_is_out(&mut self) {
        let epoch = self.epoch();
        let mut cuts = self.network.cuts.clone();
        cuts.retain(|&(from, to)| self.are_honest(from, to));
        let record = self.history.epoch_mut(epoch);
        record.cut.extend(cuts);
        for (id, node) in self.nodes.iter().enumerate() {
            if (node.gauge)(epoch).is_none() {
                record.sensorless.insert(id);
            }
            if !node.is_up() || node.is_paused() {
                record.down.insert(id);
            } else if node.honest && !node.takes_part() {
                record.behind.insert(id);
            } else if let (true, Some(known)) = (node.honest, &node.roster) {
                record.taking_part.insert(id, known.roster.from_epoch);
            }
            if node.clock_offset_ms.unsigned_abs() > self.plan.delta_ms / 2 {
                record.down.insert(id);
            }
        }
        for (id, node) in self.nodes.iter().enumerate() {
            if node.honest && node.metric("basin_holds_share") == 1 {
                let generation = node.metric("basin_generation");
                self.history.share_holders.entry(generation).or_default().insert(id);
            }
        }
        self.wiretap.forget_before(self.epoch() - TAPPED_EPOCHS);
        self.schedule(self.now_us + self.plan.period_ms * US_PER_MS, Step::Tick);
    }

    pub(super) fn say_of(&mut self, id: NodeId, what: impl std::fmt::Display) {
        self.say(format_args!("{id:>2} {what}"));
    }
}
