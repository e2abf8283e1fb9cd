//! The observer's notes: the faults that were injected, and what honest nodes gave out.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::rc::Rc;

use basin_protocol::Lane;
use basin_protocol::consensus::Settled;
use basin_protocol::log::{Deed, POST_PREFIX, Post, Record};
use basin_protocol::machine::{Label, Ledger, Publication};
use basin_protocol::offence::Offence;
use basin_protocol::statement::decode;
use basin_reading::{Epoch, NodeKey, SignedPage};

use super::driver::Step;
use super::history::Pair;
use super::{Breach, Envelope, EpochRecord, Holding, NodeId, Promise, Role, US_PER_MS, World};
use crate::liar::DEVIATIONS;

/// An epoch is owed on time even if radios stall for so long after its tick.
const STALL_MS: u64 = 2000;

/// Faults.
impl World {
    /// The record of the epoch that is open.
    pub(super) fn record(&mut self) -> &mut EpochRecord {
        self.history.epoch_mut(self.epoch())
    }

    /// What befalls a link to a liar is no fault: the liar might as well have done it.
    fn are_honest(&self, from: NodeId, to: NodeId) -> bool {
        self.nodes[from].honest && self.nodes[to].honest
    }

    pub(super) fn note_tick(&mut self) {
        let (epoch, holdings) = (self.epoch(), self.holdings());
        for pair in Vec::from_iter(self.network.cuts.keys().copied()) {
            self.note_cut(pair, epoch);
        }
        let is_key_lost = self.is_key_lost();
        let (lacks, unfilled) = (self.lacks(), self.unfilled(&holdings));
        let record = self.record();
        (record.lacks, record.unfilled) = (lacks, unfilled);
        (record.holdings, record.is_key_lost) = (holdings, is_key_lost);
        for id in 0..self.nodes.len() {
            self.note_clock(id);
            if !self.nodes[id].honest && self.has_deviated(id) {
                self.history.epoch_mut(epoch - 1).lied.insert(id);
            }
            let (node, record) = (&self.nodes[id], self.history.epoch_mut(epoch));
            record.sensorless.extend((node.gauge)(epoch).is_none().then_some(id));
            let Some(process) = &node.process else {
                // One that was never started is about to be.
                if !node.deaths_us.is_empty() {
                    record.dead.insert(id);
                    record.down.insert(id);
                }
                continue;
            };
            record.down.extend(node.is_paused().then_some(id));
            record.behind.extend((!process.machine.status().caught_up).then_some(id));
            if process.generation < node.generation && self.history.lost_disks.contains_key(&id) {
                self.note_unsettled(|record| record.misled.extend([id]));
            }
        }
        self.mark_spoilers(epoch - 1);
        self.schedule(self.now_us + self.plan.period_ms * US_PER_MS, Step::Tick);
    }

    /// Whether a liar has left the honest path since the last tick. A twin always has, and so has
    /// a program of its own that keeps no count.
    fn has_deviated(&mut self, id: NodeId) -> bool {
        let node = &mut self.nodes[id];
        let Some(process) = &mut node.process else { return true };
        let has_twin = self.holders[&node.member.key].len() > 1;
        match process.machine.status().metrics.get(DEVIATIONS) {
            Some(&count) => mem::replace(&mut process.deviations, count) != count || has_twin,
            None => !Rc::ptr_eq(&node.program, &self.program) || has_twin,
        }
    }

    /// A link has failed. If a liar is at one end, that counts as its lie.
    fn note_hindrance(&mut self, (from, to): Pair, epoch: Epoch) {
        let liars = [from, to].into_iter().filter(|&id| !self.nodes[id].honest);
        self.history.epoch_mut(epoch).lied.extend(liars);
    }

    fn holdings(&self) -> Vec<Holding> {
        let holdings = self.sharings().iter().filter_map(|sharing| {
            let roster = self.rosters.get(sharing.generation)?;
            let members = self.honest_among(&roster.stations);
            let (holders, lacking) =
                members.into_iter().partition(|&id| self.nodes[id].disk.has_share(sharing.id.slot));
            Some(Holding {
                made: self.charter.schedule.epoch_at(sharing.made_ms),
                threshold: roster.quorum().honest_alone(),
                holders,
                lacking,
            })
        });
        holdings.collect()
    }

    /// Of each such station, the keepers of that share of which most parts are held.
    fn unfilled(&self, holdings: &[Holding]) -> BTreeMap<NodeId, Vec<NodeId>> {
        let lacking = holdings.iter().flat_map(|it| &it.lacking).copied();
        let keepers = |id| {
            let each = self.sharings().iter().map(|it| self.keepers(id, it.id.slot, it.generation));
            Some((id, each.max_by_key(Vec::len)?))
        };
        let has_none = |id: &NodeId| holdings.iter().all(|it| !it.holders.contains(id));
        BTreeSet::from_iter(lacking).into_iter().filter(has_none).filter_map(keepers).collect()
    }

    pub(super) fn note_down(&mut self, id: NodeId) {
        self.record().down.insert(id);
    }

    /// At each tick, and on either side of a step.
    pub(super) fn note_clock(&mut self, id: NodeId) {
        let (node, schedule) = (&self.nodes[id], self.charter.schedule);
        let error_ms = node.clock_offset_ms.unsigned_abs();
        if error_ms > self.delta_ms() / 2 {
            self.note_down(id);
        }
        if error_ms >= schedule.period_ms {
            self.note_unsettled(|record| record.misled.extend([id]));
        }
    }

    pub(super) fn note_lost_disk(&mut self, id: NodeId) {
        let epoch = self.epoch();
        self.history.lost_disks.entry(id).or_default().insert(epoch);
        self.records.forget(id);
        let node = &self.nodes[id];
        let on_disk = node.disk.values.keys().filter(|label| label.0.starts_with("roster-"));
        let on_disk = on_disk.filter_map(|label| label.0.rsplit('-').next()?.parse().ok());
        let has_forgotten = on_disk.fold(node.amendments.len() as u64, u64::max) < node.generation;
        self.note_unsettled(|record| {
            record.forgetful.insert(id);
            record.misled.extend(has_forgotten.then_some(id));
        });
    }

    /// Notes something of the open epoch, and of each that some honest witness has not seen settled.
    fn note_unsettled(&mut self, note: impl Fn(&mut EpochRecord)) {
        let (open, first) = (self.epoch(), self.first_epoch().unwrap_or(Epoch::MAX));
        let is_unsettled = |&epoch: &Epoch| {
            let served = self.history.epochs.get(&epoch).map_or(&[][..], |it| &it.served);
            let mut witnesses = self.honest_among(&self.roster_at(epoch).witnesses);
            witnesses.retain(|&id| !self.nodes[id].has_left);
            witnesses.iter().any(|&id| served.iter().all(|it| it.node != id))
        };
        let unpaged = self.history.pages.values().next_back().map_or(first, |it| it.first_epoch);
        let epochs: BTreeSet<_> = (unpaged..open).filter(is_unsettled).chain([open]).collect();
        epochs.into_iter().for_each(|epoch| note(self.history.epoch_mut(epoch)));
    }

    /// The network and the two clocks have made a message take so long, by `until_ms`.
    pub(super) fn note_delay(&mut self, envelope: &Envelope, took_ms: u64, until_ms: u64) {
        let (pair, delta_ms) = ((envelope.from, envelope.to), self.delta_ms());
        if took_ms <= delta_ms / 2 {
            return;
        }
        if envelope.lane == Lane::Bulk {
            // Nothing is promised of its time, but it must get through.
            if took_ms >= self.plan.period_ms {
                self.note_loss(envelope);
            }
            return;
        }
        let schedule = self.charter.schedule;
        // A clock that is a little ahead sends an epoch's first messages before the true tick.
        let last_ms = until_ms.max(envelope.sent_ms + delta_ms / 2);
        for epoch in schedule.epoch_at(envelope.sent_ms)..=schedule.epoch_at(last_ms) {
            let outlasts_a_stall = until_ms > schedule.tick_ms(epoch) + STALL_MS + delta_ms / 2;
            if !self.are_honest(pair.0, pair.1) {
                let is_wired =
                    [pair.0, pair.1].iter().all(|&id| self.nodes[id].role == Role::Witness);
                if outlasts_a_stall || is_wired {
                    self.note_hindrance(pair, epoch);
                }
                continue;
            }
            let record = self.history.epoch_mut(epoch);
            record.slow.insert(pair);
            record.late.extend((took_ms > delta_ms).then_some(pair));
            record.stalled.extend(outlasts_a_stall.then_some(pair));
            let last_call_ms = schedule.tick_ms(epoch) + schedule.period_ms * 3 / 8;
            record.past_last_call.extend((until_ms + delta_ms > last_call_ms).then_some(pair));
        }
    }

    pub(super) fn note_loss(&mut self, &Envelope { from, to, sent_ms, .. }: &Envelope) {
        let (schedule, last_ms) = (self.charter.schedule, sent_ms + self.delta_ms() / 2);
        for epoch in schedule.epoch_at(sent_ms)..=schedule.epoch_at(last_ms) {
            self.note_cut((from, to), epoch);
        }
    }

    pub(super) fn note_cut(&mut self, pair: Pair, epoch: Epoch) {
        if self.are_honest(pair.0, pair.1) {
            self.history.epoch_mut(epoch).cut.insert(pair);
        } else {
            self.note_hindrance(pair, epoch);
        }
    }
}

/// What honest nodes give out.
impl World {
    pub(super) fn note_breach(&mut self, promise: Promise, detail: String) {
        self.say(format_args!("{promise:?} is broken: {detail}"));
        self.history.breaches.push(Breach { promise, epoch: self.epoch(), detail });
    }

    pub(super) fn note_publication(&mut self, id: NodeId, publication: &Publication) {
        let (Publication::Key { key, proof, .. }, true) = (publication, self.nodes[id].honest)
        else {
            return;
        };
        self.history.note_key(*key);
        let Ok(Settled::<Record> { value: record, .. }) = decode(proof) else {
            return self.note_breach(Promise::OneKey, format!("node {id} has no proof of its key"));
        };
        self.note_record(record);
    }

    /// No record is published before the key, so the founding's result is seen as it is saved.
    pub(super) fn note_saved_before_the_key(&mut self, label: &Label, bytes: &[u8]) {
        if label.0.starts_with(POST_PREFIX)
            && let Ok(Post::Head(head)) = decode(bytes)
            && matches!(head.value.entry.deed, Deed::Result(_))
        {
            self.note_record(head.value);
        }
    }

    fn note_record(&mut self, record: Record) {
        let open = self.epoch();
        let held = self.history.records.entry(record.entry.slot).or_insert_with(|| record.clone());
        if *held != record {
            let since =
                self.charter.schedule.epoch_at(held.entry.time_ms.min(record.entry.time_ms));
            self.history.fork.get_or_insert((since.min(open), open));
        }
    }

    pub(super) fn note_page(&mut self, id: NodeId, signed: &SignedPage) {
        let first = signed.page.first_epoch;
        self.say_of(id, format_args!("records the page from {first}"));
        if !self.nodes[id].honest || self.history.pages.get(&first) == Some(&signed.page) {
            return;
        }
        if !self.history.keys.iter().any(|key| signed.verify(key).is_ok()) {
            self.note_breach(Promise::NeverGuessed, format!("node {id} serves a forged page"));
        } else if self.history.pages.insert(first, signed.page.clone()).is_some() {
            self.history.fork.get_or_insert((
                signed.page.last_epoch,
                self.charter.schedule.epoch_at(self.now_us / US_PER_MS),
            ));
        }
    }

    pub(super) fn note_blame(&mut self, id: NodeId, key: NodeKey, offence: Offence) {
        *self.nodes[id].blamed.entry(key).or_default() += 1;
        let Some(blamed) = self.id_of(&key) else { return };
        self.say_of(id, format_args!("blames {blamed}, which {offence}"));
        if self.are_honest(id, blamed) {
            self.note_breach(Promise::Blameless, format!("node {id} says {blamed} {offence}"));
        }
    }

    /// K6: the station destroys its identity, and thieves get its disk.
    pub(super) fn note_departure(&mut self, id: NodeId) {
        let node = &self.nodes[id];
        let is_needed = self.roster().station_seat(&node.member.key).is_some();
        if node.honest && (is_needed || node.disk.vault().shares().next().is_some()) {
            self.note_breach(Promise::OneKey, format!("node {id} leaves with a seat or a share"));
        }
        self.seize_disk(id);
    }

    /// The first epoch up to this one that the node has no outcome for.
    pub(super) fn first_gap(&self, id: NodeId, through: Epoch) -> Option<Epoch> {
        let is_lacking = |&epoch: &Epoch| self.nodes[id].disk.outcome(epoch).is_none();
        (self.first_epoch()?..=through)
            .filter(is_lacking)
            .find(|&it| !self.history.is_undecided(it))
    }
}
