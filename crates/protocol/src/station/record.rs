//! A station's record of the epochs that got no reading, which it sends once it is in touch again (A9).
//!
//! A station that is cut off cannot tell whether its clock is right, so it signs nothing then (T3). It
//! saves its gauge's first and highest level of each minute, and signs them only when it sends them.
//!
//! Two different reports of one epoch would convict it. So an entry's level and scale are saved before its
//! report leaves, and a live report takes the place of an unsigned entry. A report on another scale than its
//! epoch's counts nowhere, so an entry is signed again if a calibration turns out to have begun before it.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::{Epoch, NodeKey, Scale, Schedule};
use serde::{Deserialize, Serialize};

use super::adrift::Adrift;
use super::stamp::Stamp;
use crate::agreement::Report;
use crate::identity::Identity;
use crate::machine::{Action, BootId, Label, Saved};
use crate::restart::Sampled;
use crate::statement::{Digest, load, put};
use crate::view::{Effect, View};
use crate::wire::{LateReports, Message};

/// A live report waits for every value whose label begins with `reported-` (D1).
const PREFIX: &str = Label::RECORD_PREFIX;
/// Relays keep a flood's reports for a year. These take 30 MB. Hours are counted, so no clock can erase one.
pub(super) const KEPT_HOURS: usize = 400 * 24;
/// Reports that too few witnesses have saved are sent again after so many epochs.
const RESEND_EPOCHS: u64 = 6;
/// A reach that has been served for so many epochs is having more than a turn (L3).
const TURN_EPOCHS: u64 = 6;
/// An entry waits so long at most for the turns to end. By then the record may nearly fill a message.
const PATIENCE_MS: u64 = 5 * 60_000;
/// An entry so far above another may be a crest that no turn's reading shows.
const CREST_MM: u32 = 150;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub epoch: Epoch,
    /// What the gauge gave. The station may have missed a calibration, so the table is applied later.
    pub stage_mm: i32,
    /// A report of this level may exist, and no other may be made on this scale.
    pub signed: Option<(Scale, i32)>,
}

impl Entry {
    fn is_signed(&self) -> bool {
        self.signed.is_some()
    }
}

/// An hour's entries. From format 11 on, any stamps follow them, with their boot.
pub type SavedHour = (u64, Vec<Entry>);
pub type StampedHour = (SavedHour, BootId, Vec<Stamp>);

/// The reports that are on their way.
struct Sent {
    last: Epoch,
    sent_in: Epoch,
    /// The station's roster at the time.
    roster: Digest,
    saved_by: Vec<NodeKey>,
}

#[derive(Default)]
pub struct Record {
    /// Each hour's entries in order, by the number that its label has.
    hours: BTreeMap<Epoch, Vec<Entry>>,
    /// The newest sample, until it is known whether its epoch has a reading.
    pending: Option<(Entry, Stamp)>,
    boot: BootId,
    /// Of this boot's unsigned entries since others last bore its clock out, by the same hours.
    stamps: BTreeMap<u64, Vec<Stamp>>,
    /// The epoch in which they did, unless that was before the start.
    dated_in: Option<Epoch>,
    pub(super) adrift: Adrift,
    /// The epochs that it has taken a level for, and those whose date it has found wrong, until the mark has them.
    taken: Vec<Epoch>,
    misdated: Vec<Epoch>,
    sent: Option<Sent>,
    /// The minute of the newest entry that the witnesses have saved, and its highest such level. Without this,
    /// a station in touch with a reach that cannot sign would send each epoch's level as a minute's first.
    delivered: Option<(u64, i32)>,
    /// By the station's own gauge (L3).
    pub is_in_flood: bool,
}

impl Record {
    pub fn load(saved: &Saved, boot: BootId) -> Self {
        let (hours, adrift) = (load(saved, PREFIX).collect(), Adrift::load(saved, boot));
        let mut record = Self { hours, boot, adrift, ..Self::default() };
        for ((hour, entries), taken_in, stamps) in load::<StampedHour>(saved, PREFIX) {
            record.hours.insert(hour, entries);
            record.stamps.extend((taken_in == boot).then_some((hour, stamps)));
        }
        record
    }

    pub fn is_empty(&self) -> bool {
        self.oldest().is_none()
    }

    pub fn has_any_before(&self, end: Epoch) -> bool {
        // A fast clock may have dated them later.
        let may_be_earlier = |stamps: &Vec<Stamp>| stamps.iter().any(|it| it.after + 1 < end);
        self.oldest().is_some_and(|it| it < end) || self.stamps.values().any(may_be_earlier)
    }

    /// Each message costs an overloaded witness a question, a write and an answer. So in a turn that began with
    /// this epoch, the record goes only if it is urgent.
    pub fn waits(&self, view: View, turn_from: Epoch) -> bool {
        turn_from > 0 && view.epoch() < turn_from + TURN_EPOCHS && !self.is_urgent(view)
    }

    /// Only a calm river's entries may wait, and not for long.
    pub fn is_urgent(&self, view: View) -> bool {
        let due_ms = |epoch| view.known.rosters.schedule().tick_ms(epoch) + PATIENCE_MS;
        let is_urgent =
            |it| self.is_in_flood || due_ms(it) <= view.now.unix_ms || self.has_a_crest();
        self.oldest().is_some_and(is_urgent)
    }

    fn has_a_crest(&self) -> bool {
        let pending = self.pending.iter().map(|(entry, _)| entry);
        let stages = self.hours.values().flatten().chain(pending).map(|it| it.stage_mm);
        stages
            .clone()
            .max()
            .zip(stages.min())
            .is_some_and(|(high, low)| high.abs_diff(low) >= CREST_MM)
    }

    pub fn oldest(&self) -> Option<Epoch> {
        let dated = self.hours.values().flatten().next().map(|it| it.epoch);
        dated.into_iter().chain(self.adrift.earliest()).min()
    }

    /// Tells the mark what has changed since the last call.
    pub fn note_in(&mut self, sampled: &mut Sampled) {
        if *sampled == Sampled::default() {
            // Format 10 did not note its entries.
            self.hours.values().flatten().next_back().inspect(|it| sampled.strike(0, it.epoch));
        }
        self.misdated.drain(..).for_each(|it| sampled.strike(it, it));
        self.taken.drain(..).for_each(|it| sampled.add(it));
    }

    /// Drops the entries from the reach's closing on (O16), or from the end of the station's seat.
    pub fn end_before(&mut self, end: Epoch) -> Vec<Action> {
        let hours = Vec::from_iter(self.hours.keys().copied());
        hours.into_iter().filter_map(|hour| self.retain(hour, |it| it.epoch < end)).collect()
    }

    /// Whether a report of this epoch may exist already. That takes a clock that has gone back.
    pub fn has_signed(&self, schedule: Schedule, epoch: Epoch) -> bool {
        let hour = self.hours.get(&hour_of(schedule, epoch));
        hour.into_iter().flatten().any(|it| it.epoch == epoch && it.is_signed())
    }

    /// Takes the open epoch's sample. In an outage it is saved at once, and otherwise it costs no write.
    pub fn note(&mut self, view: View, entry: Entry, last_reported: Epoch) -> Vec<Action> {
        let hour = hour_of(view.known.rosters.schedule(), entry.epoch);
        let stays = |it: &Entry| it.epoch != entry.epoch || !entry.is_signed();
        let mut saves = if entry.is_signed() { self.date(view) } else { Vec::new() };
        saves.extend(self.retain(hour, stays));
        let stamp = Stamp {
            epoch: entry.epoch,
            taken_ms: view.now.monotonic_ms,
            after: last_reported.max(self.dated_in.map_or(0, |it| it.saturating_sub(1))),
            may_be_slow: self.dated_in.is_none(),
        };
        self.pending = Some((entry, stamp));
        if !entry.is_signed() && view.ledger.outcome(entry.epoch.saturating_sub(1)).is_none() {
            saves.extend(self.keep_unless_signed(view));
        }
        saves
    }

    /// Due as each epoch begins. Without a reading, the station cannot know that its report has arrived.
    pub fn keep_unless_signed(&mut self, view: View) -> Vec<Action> {
        let is_needed = |(it, _): &(Entry, _)| view.ledger.signed_mm(it.epoch).is_none();
        let Some((entry, stamp)) = self.pending.take().filter(is_needed) else { return Vec::new() };
        let schedule = view.known.rosters.schedule();
        let Some(hour) = self.keep(schedule, entry, Some(stamp)) else { return self.adrift.save() };
        if !entry.is_signed() {
            let stamps = self.stamps.entry(hour).or_default();
            stamps.retain(|it| it.epoch != entry.epoch);
            stamps.push(stamp);
        }
        let oldest = self.hours.keys().next().copied().filter(|_| self.hours.len() > KEPT_HOURS);
        let erasure = oldest.and_then(|it| self.retain(it, |_| false));
        self.adrift.save().into_iter().chain([self.save(hour)]).chain(erasure).collect()
    }

    /// Whether the dates of some entries rest on a clock that nobody has borne out.
    pub fn has_undated(&self) -> bool {
        !self.stamps.is_empty() || self.adrift.earliest().is_some()
    }

    /// Others have borne the view's time out, so the boot clock shows when each stamped entry was taken.
    /// The stamps go from the disk too: a second correction could move an entry to an epoch that has been sent.
    pub fn date(&mut self, view: View) -> Vec<Action> {
        let (schedule, now) = (view.known.rosters.schedule(), view.now);
        let stamps = std::mem::take(&mut self.stamps);
        let (mut moved, mut changed) = (Vec::new(), BTreeSet::from_iter(stamps.keys().copied()));
        self.dated_in = Some(view.epoch());
        for stamp in stamps.into_values().flatten() {
            let is_its = |it: &Entry| it.epoch == stamp.epoch && !it.is_signed();
            if let Some(epoch) = stamp.corrected(schedule, now)
                && let Some(entries) = self.hours.get_mut(&hour_of(schedule, stamp.epoch))
                && let Some(at) = entries.iter().position(is_its)
            {
                self.misdated.push(stamp.epoch);
                let entry = Entry { epoch, ..entries.remove(at) };
                moved.extend((stamp.after < epoch).then_some(entry));
            }
        }
        let epoch_at = |taken_ms| schedule.epoch_at(now.unix_ms_at(taken_ms)).min(view.epoch() - 1);
        moved.extend(self.adrift.take(epoch_at));
        moved.sort_by_key(|it| it.epoch);
        changed.extend(moved.into_iter().filter_map(|it| self.keep(schedule, it, None)));
        let erasures = self.adrift.save();
        changed.into_iter().map(|hour| self.save(hour)).chain(erasures).collect()
    }

    /// Takes the entry if it is its minute's first or highest. Returns the hour that has changed.
    /// Entries from before the clock was set are of another minute in truth, so it displaces none of them.
    fn keep(&mut self, schedule: Schedule, entry: Entry, stamp: Option<Stamp>) -> Option<u64> {
        let hour = hour_of(schedule, entry.epoch);
        let minute = |it: &Entry| LateReports::minute_of(schedule, it.epoch);
        // A clock that was ahead may have left later entries. Only a signed one shows that its epoch has come.
        let mut later = self.hours.range(hour..).flat_map(|(_, it)| it);
        if later.any(|held| held.is_signed() && held.epoch >= entry.epoch)
            || self.delivered.is_some_and(|(at, mm)| at == minute(&entry) && mm >= entry.stage_mm)
        {
            return None;
        }
        let entries = self.hours.entry(hour).or_default();
        let stamp_of = |it: &Entry| self.stamps.get(&hour)?.iter().find(|of| of.epoch == it.epoch);
        let is_apart = |it: &Entry| {
            stamp.is_some_and(|new| new.may_be_by_another_clock(stamp_of(it), schedule))
        };
        let is_a_rival = |it: &&Entry| minute(it) == minute(&entry) && !is_apart(it);
        let same_minute = Vec::from_iter(entries.iter().filter(is_a_rival));
        let highest = same_minute.iter().max_by_key(|it| it.stage_mm).map(|it| **it);
        if highest.is_some_and(|it| it.stage_mm >= entry.stage_mm) {
            return None;
        }
        // An epoch has room for one entry. The higher has it, since the other does not outlast a boot.
        // But one without a stamp stays, since nothing could date it again.
        if let Some(stamp) = stamp
            && let Some(held) = entries.iter().find(|it| it.epoch == entry.epoch && is_apart(it))
        {
            let Some(other) = stamp_of(held).filter(|_| held.stage_mm < entry.stage_mm) else {
                self.adrift.note(stamp.after, stamp.taken_ms, entry.stage_mm);
                return None;
            };
            self.adrift.note(other.after, other.taken_ms, held.stage_mm);
        }
        let is_full = same_minute.len() >= LateReports::MAX_PER_MINUTE
            && same_minute.iter().all(|it| it.epoch != entry.epoch);
        entries.retain(|it| it.epoch != entry.epoch && !(is_full && Some(*it) == highest));
        entries.insert(entries.partition_point(|it| it.epoch < entry.epoch), entry);
        self.taken.push(entry.epoch);
        Some(hour)
    }

    /// Due once an epoch while the station is in touch. A disk that it has lost may have reported another level
    /// for an epoch that `is_doubted`, so that unsigned entry is dropped. It forgets what `enough` witnesses have saved.
    pub fn send(
        &mut self,
        view: View,
        identity: &Identity,
        is_doubted: impl Fn(Epoch) -> bool,
        enough: usize,
        turn_from: Epoch,
    ) -> Vec<Effect> {
        let (rosters, open) = (&view.known.rosters, view.epoch());
        let roster = rosters.at(open);
        // What it has sent may be on an old scale, and then no answer to that counts.
        self.sent.take_if(|it| it.roster != roster.scope);
        let is_saved = |sent: &mut Sent| {
            let savers = roster.witnesses.iter().filter(|it| sent.saved_by.contains(&it.key));
            savers.count() >= enough
        };
        let saved = self.sent.take_if(is_saved).map_or(0, |it| it.last);
        let delivered = self.hours.values().flatten().take_while(|it| it.epoch <= saved).last();
        let minute = |it: &Entry| LateReports::minute_of(rosters.schedule(), it.epoch);
        self.delivered = delivered.map(|it| (minute(it), it.stage_mm)).or(self.delivered);
        if self.sent.as_ref().is_some_and(|it| open.abs_diff(it.sent_in) < RESEND_EPOCHS) {
            return Vec::new();
        }
        let mut saves = self.date(view);
        // The mark must first say whether a lost disk has taken another level for the new dates.
        if !self.taken.is_empty() {
            return saves.into_iter().map(Effect::Act).collect();
        }
        // An entry from the future was dated in an earlier boot, by a clock that has been set right since.
        let is_void = |it: &Entry| open < it.epoch || (!it.is_signed() && is_doubted(it.epoch));
        self.misdated
            .extend(self.hours.values().flatten().filter(|it| is_void(it)).map(|it| it.epoch));
        let stays = |it: &Entry| saved < it.epoch && !is_void(it);
        let changed = self.hours.iter().filter(|(_, entries)| !entries.iter().all(stays));
        let changed = Vec::from_iter(changed.map(|(hour, _)| *hour));
        saves.extend(changed.into_iter().filter_map(|it| self.retain(it, stays)));
        if self.waits(view, turn_from) {
            return saves.into_iter().map(Effect::Act).collect();
        }
        let (save, reports) = self.sign_the_oldest(view, identity);
        saves.extend(save);
        let send = reports.last().map(|(last, _)| *last).map(|last| {
            let earlier = self.sent.take().filter(|it| it.last == last);
            let saved_by = earlier.map(|it| it.saved_by).unwrap_or_default();
            let mut to = roster.witness_keys();
            to.retain(|it| !saved_by.contains(it));
            self.sent = Some(Sent { last, sent_in: open, roster: roster.scope, saved_by });
            let generation = roster.generation;
            Effect::Send(to, Message::LateReports(LateReports { generation, reports }))
        });
        saves.into_iter().map(Effect::Act).chain(send).collect()
    }

    /// As many as fit one message. An entry is dropped if its epoch's roster has a datum and no table for it.
    fn sign_the_oldest(
        &mut self,
        view: View,
        identity: &Identity,
    ) -> (Option<Action>, Vec<(Epoch, Report)>) {
        let Some((&hour, entries)) = self.hours.iter_mut().next() else {
            return (None, Vec::new());
        };
        let (rosters, before, mut reports) = (&view.known.rosters, entries.clone(), Vec::new());
        thin_out(rosters.schedule(), entries);
        // A message that is sent again has the same reports, so that the witnesses' answers add up.
        let last = self.sent.as_ref().map(|it| it.last).filter(|it| before[0].epoch <= *it);
        let last = last.unwrap_or(view.epoch().saturating_sub(2));
        entries.retain_mut(|entry| {
            if entry.epoch > last || reports.len() == LateReports::MAX_REPORTS {
                return true;
            }
            let roster = rosters.at(entry.epoch);
            let level_mm = match entry.signed {
                Some((scale, level_mm)) if scale == roster.annex.scale => Some(level_mm),
                _ => rosters.calibrated_mm(&view.known.me, entry.epoch, entry.stage_mm),
            };
            let Some(level_mm) = level_mm else { return false };
            entry.signed = Some((roster.annex.scale, level_mm));
            reports.push((entry.epoch, Report::new(roster, entry.epoch, level_mm, identity)));
            true
        });
        ((*entries != before).then(|| self.save(hour)), reports)
    }

    /// The next sending repeats what too few witnesses have saved.
    pub fn hurry(&mut self) {
        self.sent.iter_mut().for_each(|it| it.sent_in = 0);
    }

    /// This witness has saved the message that ends with this epoch.
    pub fn on_saved(&mut self, witness: NodeKey, last: Epoch) {
        let is_news = |it: &&mut Sent| it.last == last && !it.saved_by.contains(&witness);
        self.sent.iter_mut().filter(is_news).for_each(|it| it.saved_by.push(witness));
    }

    fn retain(&mut self, hour: Epoch, stays: impl Fn(&Entry) -> bool) -> Option<Action> {
        self.hours.get_mut(&hour).filter(|it| !it.iter().all(&stays))?.retain(stays);
        Some(self.save(hour))
    }

    fn save(&mut self, hour: Epoch) -> Action {
        let label = Label(format!("{PREFIX}{hour}"));
        let mut stamps = self.stamps.remove(&hour).unwrap_or_default();
        let Some(entries) = self.hours.get(&hour).filter(|it| !it.is_empty()) else {
            self.hours.remove(&hour);
            return Action::Erase(label);
        };
        stamps.retain(|stamp| entries.iter().any(|it| it.epoch == stamp.epoch && !it.is_signed()));
        if stamps.is_empty() {
            return put(label, &(hour, entries));
        }
        put(label, &((hour, entries), self.boot, self.stamps.entry(hour).or_insert(stamps)))
    }
}

/// Leaves each minute's first and highest. It has more if its clock was set and no stamp has moved them.
fn thin_out(schedule: Schedule, entries: &mut Vec<Entry>) {
    let minute = |it: &Entry| LateReports::minute_of(schedule, it.epoch);
    let kept = entries.chunk_by(|a, b| minute(a) == minute(b)).flat_map(|all| {
        let counts = |it: &Entry| it.is_signed() || all[0].stage_mm < it.stage_mm;
        let highest = all[1..].iter().copied().filter(counts).max_by_key(|it| it.stage_mm);
        [all[0]].into_iter().chain(highest)
    });
    *entries = kept.collect();
}

fn hour_of(schedule: Schedule, epoch: Epoch) -> u64 {
    LateReports::minute_of(schedule, epoch) / 60
}
