//! The simulator's side of the contract in `basin_protocol::machine`: it feeds machines their
//! events and carries out their actions, granting no more than the daemon does.

use std::collections::VecDeque;
use std::mem;

use basin_protocol::machine::{Label, Publication, Severity};
use basin_protocol::restart::mark;
use basin_protocol::statement::decode;
use basin_protocol::{Action, Event, Role, Setup};
use basin_reading::NodeKey;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::disk::Write;
use super::network::Flight;
use super::node::Process;
use super::radios::Leg;
use super::{NodeId, Served, US_PER_MS, World};

/// Something on the agenda.
pub(super) enum Step {
    /// A true tick, at which the observer notes who is out.
    Tick,
    /// The operator looks at the swap that is under way.
    Errand,
    FirstStart(NodeId),
    Connected(NodeId, NodeKey),
    /// A station finds that a witness has restarted.
    Knock(NodeId),
    Wake(NodeId),
    Transmit(Box<Flight>),
    Repair(Box<Flight>),
    Arrive(Box<Flight>),
    /// A node's processor has got through a message, in the run of its process that has this number.
    Worked(NodeId, usize, Event),
    /// A node's processor may have time for a bulk message.
    Bulk(NodeId),
    /// One packet of a message that goes by radio.
    Packet(Leg, Box<Flight>),
}

impl World {
    pub(super) fn take(&mut self, step: Step) {
        match step {
            Step::Tick => self.note_tick(),
            Step::Errand => self.run_errand(),
            // A first start is no fault: "a swap excuses no missed epoch".
            Step::FirstStart(id) if self.nodes[id].deaths_us.is_empty() => self.launch(id),
            Step::FirstStart(_) => {}
            Step::Connected(id, peer) => self.handle(id, Event::Connected(peer)),
            Step::Knock(id) => self.relink(id),
            Step::Wake(id) => self.wake(id),
            Step::Transmit(flight) => self.transmit(flight),
            Step::Repair(flight) => self.repair(flight),
            Step::Arrive(flight) => self.arrive(flight),
            Step::Worked(id, life, event) if self.nodes[id].deaths_us.len() == life => {
                self.handle(id, event)
            }
            Step::Worked(..) => {}
            Step::Bulk(id) => self.work_on_bulk(id),
            Step::Packet(leg, flight) => self.carry(leg, flight),
        }
    }

    /// Starts a node on whatever its disk holds, unless it is up.
    pub fn start(&mut self, id: NodeId) {
        if !self.nodes[id].is_up() {
            self.note_down(id);
        }
        self.launch(id);
    }

    fn launch(&mut self, id: NodeId) {
        if self.nodes[id].is_up() || self.nodes[id].has_left {
            return;
        }
        self.say_of(id, "starts");
        self.record().dead.remove(&id);
        let node = &mut self.nodes[id];
        node.disk.damage = Default::default();
        // A liar need not own up to a lost disk.
        let pinned_mark = if node.honest { node.pinned_mark.clone() } else { Some(mark::blank()) };
        let machine = (node.program)(Setup {
            role: node.role,
            charter: self.charter.clone(),
            amendments: node.amendments.clone(),
            identity: node.identity.clone(),
            pinned_key: node.pinned_key,
            pinned_mark,
            saved: node.disk.values.clone(),
            entropy: Box::new(ChaCha20Rng::from_seed(self.dice.r#gen())),
            backfill_bytes_per_s: self.plan.backfill_bytes_per_s,
            now: node.now(self.now_us),
            boot: (node.deaths_us.len() - node.fresh_starts) as u64,
        });
        node.process = Some(Process {
            machine,
            peers: Default::default(),
            links: Default::default(),
            latest_ms: node.clock_ms(self.now_us),
            generation: 0,
            deviations: 0,
            unsynced: Vec::new(),
            must_sync_mark: false,
            synced_us: 0,
            syncing: Vec::new(),
            busy_until_us: 0,
            bulk: VecDeque::new(),
            bulk_at_us: None,
            bulk_done_us: 0,
            wake_us: None,
            backlog: None,
            is_parked: false,
        });
        self.await_knocks(id);
        self.relink(id);
        self.set_alarm(id, self.now_us);
    }

    fn wake(&mut self, id: NodeId) {
        let now_ms = self.nodes[id].clock_ms(self.now_us);
        let Some(process) = &mut self.nodes[id].process else { return };
        if process.wake_us == Some(self.now_us) {
            process.wake_us = None;
            let (machine, due) = (&process.machine, |it| it <= now_ms);
            let has_a_backlog = machine.backlog_at_ms().is_some_and(due);
            if !has_a_backlog || due(machine.wake_at_ms()) {
                self.handle(id, Event::Wake);
            }
            if has_a_backlog {
                self.handle(id, Event::Backlog);
            }
        }
    }

    /// Puts the machine's next wake on the agenda, at `earliest_us` or later.
    pub(super) fn set_alarm(&mut self, id: NodeId, earliest_us: u64) {
        let node = &mut self.nodes[id];
        let Some(process) = &mut node.process else { return };
        let backlog_ms = process.machine.backlog_at_ms().unwrap_or(u64::MAX);
        let true_ms = process
            .machine
            .wake_at_ms()
            .min(backlog_ms)
            .saturating_add_signed(-node.clock_offset_ms);
        let at_us = true_ms.saturating_mul(US_PER_MS).max(earliest_us);
        if process.wake_us != Some(at_us) {
            process.wake_us = Some(at_us);
            self.schedule(at_us, Step::Wake(id));
        }
    }

    /// Duty 4: a machine whose clock has stepped back by more than a period is built anew.
    pub(super) fn notice_step(&mut self, id: NodeId) {
        let node = &self.nodes[id];
        let behind_ms = node.machine_ms(self.now_us) - node.clock_ms(self.now_us);
        if behind_ms > self.plan.period_ms && !node.is_paused() {
            self.restart_without_a_boot(id);
        }
    }

    /// Duty 2: what the event makes the node tell itself is handled before anything else.
    pub(super) fn handle(&mut self, id: NodeId, event: Event) {
        let Some(process) = &mut self.nodes[id].process else { return };
        if let Some(backlog) = &mut process.backlog {
            return backlog.push(event);
        }
        // A machine that asks to be woken in the past must not stop time.
        let is_a_timer = matches!(event, Event::Wake | Event::Backlog);
        let earliest_us = self.now_us + if is_a_timer { US_PER_MS } else { 0 };
        let mut events = VecDeque::from([event]);
        while let Some(event) = events.pop_front() {
            self.overhear_arrival(id, &event);
            let node = &mut self.nodes[id];
            let now = node.now(self.now_us);
            let Some(process) = &mut node.process else { return };
            process.latest_ms = process.latest_ms.max(now.unix_ms);
            for action in process.machine.handle(now, event, &node.disk) {
                if self.nodes[id].fuse.as_mut().is_some_and(|fuse| fuse(&action)) {
                    return self.crash(id);
                }
                self.act(id, action, &mut events);
            }
            self.sync(id);
        }
        self.set_alarm(id, earliest_us);
        self.await_bulk(id);
    }

    fn act(&mut self, id: NodeId, action: Action, events: &mut VecDeque<Event>) {
        let node = &mut self.nodes[id];
        let Some(process) = &mut node.process else { return };
        match action {
            Action::Sample { epoch, .. } => {
                let Some(level_mm) = (node.gauge)(epoch) else {
                    self.history.epoch_mut(epoch).sensorless.insert(id);
                    return;
                };
                events.push_back(Event::Sample { epoch, level_mm });
                if node.honest {
                    self.history.epoch_mut(epoch).samples.insert(id, level_mm);
                }
            }
            Action::SampleForTheRecord { epoch, .. } => {
                events
                    .extend((node.gauge)(epoch).map(|level_mm| Event::Sample { epoch, level_mm }));
            }
            Action::Score { last_epoch, review } => {
                events.push_back(Event::Scored { last_epoch, scores: review.scores() });
            }
            Action::Send { to, bytes, lane } => {
                if to.contains(&node.member.key) {
                    events
                        .push_back(Event::Message { from: node.member.key, bytes: bytes.clone() });
                }
                self.send(id, &to, &bytes, lane);
            }
            Action::Put(label, value) => {
                let kind = basin_protocol::saved::kind_of(&label);
                assert!(kind.is_some(), "saved::KINDS does not list {label:?}");
                self.history.loot.note_saved(&label, &value, node.honest);
                if node.honest {
                    self.wiretap.conduct.note_saved(id, &label, &value);
                }
                process.unsynced.push(Write::Put(label.clone(), value.clone()));
                if node.honest && node.pinned_key.is_none() {
                    self.note_saved_before_the_key(&label, &value);
                }
            }
            Action::Erase(label) => process.unsynced.push(Write::Erase(label)),
            Action::SyncMark => process.must_sync_mark = true,
            Action::Record(outcomes) => process
                .unsynced
                .extend(outcomes.into_iter().map(|(epoch, outcome)| Write::Record(epoch, outcome))),
            Action::Pin(key) => {
                node.pinned_key = Some(key);
                if node.honest {
                    self.history.note_key(key);
                }
            }
            Action::RecordMissed(runs) => process
                .unsynced
                .extend(runs.into_iter().map(|(run, proof)| Write::Missed(run, proof))),
            Action::RecordPage(signed) => process.unsynced.push(Write::Page(signed)),
            Action::Publish(Publication::Roster { roster, amendment }) => {
                if let Some(Ok(amendment)) = amendment.as_deref().map(decode) {
                    // If too many witnesses lie and the rosters fork, it follows the first branch.
                    _ = self.rosters.restore(&amendment, self.now_us / US_PER_MS);
                }
                // Duty 5.
                if roster.generation > 0 && roster.generation <= process.generation {
                    // A recovery puts it in the place of others (O14).
                    node.amendments.truncate(roster.generation as usize - 1);
                    node.generation = roster.generation;
                }
                let is_next = roster.generation == node.amendments.len() as u64 + 1;
                node.amendments.extend(amendment.filter(|_| is_next));
                process.generation = roster.generation;
                node.generation = node.generation.max(roster.generation);
                let known_ms = self.history.known_ms.entry((roster.generation, id));
                known_ms.or_insert(self.now_us / US_PER_MS);
            }
            Action::Publish(publication) => self.note_publication(id, &publication),
            Action::Peers(peers) => {
                process.peers = peers.iter().map(|it| (it.member.key, it.is_witness)).collect();
                self.relink(id);
            }
            Action::Blame(key, offence) => self.note_blame(id, key, offence),
            Action::DestroyIdentity => {
                self.sync(id);
                self.note_departure(id);
                self.switch_off(id);
            }
            Action::Reports(epoch, reports) if node.honest => {
                // Only an epoch that has begun has a record, which the judge relies on.
                if let Some(record) = self.history.epochs.get_mut(&epoch) {
                    for report in reports {
                        record.served_reports.entry(report.station).or_insert(report.level_mm);
                    }
                }
            }
            Action::Reports(..) | Action::LateReports(_) => {}
            Action::ChallengeAnswered(_, answer) => node.challenge_answers.push(answer),
            Action::Answered(_, answer) => node.answers.push(answer),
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
        let syncs_mark = mem::take(&mut process.must_sync_mark);
        process.synced_us += if syncs_mark { self.plan.sync_us } else { 0 };
        let at_us = process.synced_us;
        process.syncing.retain(|(_, until_us)| self.now_us < *until_us);
        for write in &writes {
            if let Write::Put(label, _) = write {
                process.syncing.push((label.clone(), at_us));
            }
        }
        writes.into_iter().for_each(|write| self.make_durable(id, write, at_us));
        if syncs_mark {
            self.nodes[id].pinned_mark = self.nodes[id].disk.mark();
        }
    }

    pub(super) fn make_durable(&mut self, id: NodeId, write: Write, at_us: u64) {
        match &write {
            // Duty 6. A witness's copy is as a power cut may leave it, with nothing that was not synced.
            Write::Put(label, mark) if label.0 == Label::MARK => {
                if self.nodes[id].role == Role::Station {
                    self.nodes[id].pinned_mark = Some(mark.to_vec())
                }
            }
            Write::Put(label, _) => self.say_of(id, format_args!("saves {}", label.0)),
            Write::Erase(label) => self.say_of(id, format_args!("erases {}", label.0)),
            Write::Missed(run, _) => self.say_of(id, format_args!("saves the proof of {run:?}")),
            Write::Page(signed) => self.note_page(id, signed),
            &Write::Record(epoch, outcome) => {
                self.say_of(id, format_args!("records {epoch}: {outcome:?}"));
                let served = Served { node: id, at_ms: at_us / US_PER_MS, outcome };
                self.history.epoch_mut(epoch).served.push(served);
            }
        }
        self.nodes[id].disk.apply(write);
    }
}
