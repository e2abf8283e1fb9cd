//! Judges a finished run by the five promises, each where it is owed and nowhere else.
//!
//! A reading *exists* if any node holds a valid signature for it, or if the liars could make one
//! from their own key shares and the signature shares that reached them, whether or not they did.

mod cell;
mod recovery;
mod saved;

use std::collections::BTreeMap;
use std::fmt;

use basin_protocol::history::PATIENCE_EPOCHS;
use basin_reading::{Epoch, Outcome, Reading, SignedReading};

pub use cell::Cell;
pub use saved::Lack;

use super::{EpochRecord, NodeId, World};

/// The contract: a server that is not out has a saved reading this long after the deadline.
const SAVED_BY_MS: u64 = 1000;
/// The contract: every honest server has every outcome this long after the last fault.
const SETTLED_BY_MS: u64 = 30_000;
/// The contract: how long liars may delay the making of the key, and the repair of a share.
const KEYED_BY_MS: u64 = 90_000;
const REPAIRED_BY_MS: u64 = 60_000;
/// The contract: how long a swap may take.
const SWAPPED_BY_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
#[value(rename_all = "verbatim")]
pub enum Promise {
    Unique,
    InRange,
    Saved,
    /// No reading comes to exist after that of a later epoch.
    InOrder,
    NeverGuessed,
    OneKey,
    OnTime,
    /// No nonce signs twice, which would give away a key share.
    SingleUseNonces,
    /// A witness prevotes once. A station signs only Δ after its echo, and never beside a rival.
    CarefulVotes,
    /// No honest node blames another.
    Blameless,
    /// After healing, the reach signs again and nothing is left unknown.
    Recovery,
}

impl Promise {
    /// Whether it rests on the witnesses' log, and not on the stations' own checks.
    fn needs_one_log(self) -> bool {
        matches!(
            self,
            Self::OnTime | Self::Saved | Self::InOrder | Self::Blameless | Self::Recovery
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Breach {
    pub promise: Promise,
    pub epoch: Epoch,
    pub detail: String,
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} broken in epoch {}: {}", self.promise, self.epoch, self.detail)
    }
}

impl World {
    /// The conditions of an epoch; `None` before the reach's first.
    pub fn cell(&self, epoch: Epoch) -> Option<Cell> {
        (self.first_epoch()? <= epoch).then(|| Cell::of(self, epoch))
    }

    /// Each level for which a signature exists, and since when.
    pub fn readings(&self, epoch: Epoch) -> BTreeMap<i32, u64> {
        let Some(record) = self.history.epochs.get(&epoch) else { return BTreeMap::new() };
        let mut readings = record.assemblable.clone();
        for served in &record.served {
            let Some(level_mm) = served.level_mm() else { continue };
            if readings.contains_key(&level_mm) || self.is_genuine(epoch, served.outcome) {
                let since_ms = readings.entry(level_mm).or_insert(served.at_ms);
                *since_ms = served.at_ms.min(*since_ms);
            }
        }
        readings
    }

    /// Every promise broken so far.
    pub fn breaches(&self) -> Vec<Breach> {
        let (mut breaches, now) = (self.history.breaches.clone(), self.epoch());
        let one_key = |detail| Breach { promise: Promise::OneKey, epoch: now, detail };
        breaches.extend(self.history.loot.breach().map(one_key));
        // When the first reading of any later epoch came to exist, and that epoch.
        let (mut first_later, mut found) = (None, Vec::new());
        for (&epoch, record) in self.history.epochs.range(..=now).rev() {
            let Some(cell) = self.cell(epoch) else { continue };
            let readings = self.readings(epoch);
            let case = Case { world: self, epoch, record, cell, readings, first_later };
            found.push(case.breaches());
            let own = case.readings.values().map(|&since_ms| (since_ms, epoch));
            first_later = own.chain(first_later).min();
        }
        breaches.extend(found.into_iter().rev().flatten());
        match self.fork() {
            Some((_, true)) => {
                breaches.push(one_key(format!("the log forks, with keys {:?}", self.history.keys)))
            }
            // With two keys it is two reaches, of which nothing is promised.
            Some((since, false)) if self.history.keys.len() > 1 => {
                breaches.retain(|it| it.epoch < since)
            }
            Some((since, false)) => {
                breaches.retain(|it| it.epoch < since || !it.promise.needs_one_log())
            }
            None => {}
        }
        breaches
    }

    /// From when honest nodes have had two keys, or two records for a slot, and whether the
    /// witnesses owed it that they should not.
    fn fork(&self) -> Option<(Epoch, bool)> {
        let dawn = *self.history.epochs.keys().next()?;
        let two_keys = self.first_epoch().filter(|_| self.history.keys.len() > 1);
        let (since, until) = two_keys.map(|first| (dawn, first)).or(self.history.fork)?;
        Some((since, self.owes_consensus(since..=until, since..=until)))
    }

    /// Ends all faults, demands recovery within the contract's limits, and judges the whole run.
    pub fn heal_and_judge(&mut self) -> Vec<Breach> {
        self.heal();
        let (healed, recovery) = (self.epoch(), self.recover());
        self.judge(healed, recovery)
    }

    /// The same, but once the reach has recovered the liars leave for good, and it must go on signing.
    pub fn end_without_liars(&mut self) -> Vec<Breach> {
        self.heal();
        let healed = self.epoch();
        let recovery = self.recover().and_then(|()| self.outlast_liars());
        self.judge(healed, recovery)
    }

    fn judge(&self, healed: Epoch, recovery: Result<(), String>) -> Vec<Breach> {
        let stall = match recovery {
            Err(_) if self.fork().is_some() => None,
            Err(_) if self.is_key_lost() => self.all_settled_without_key(healed).err(),
            _ => recovery.err(),
        };
        let mut breaches = self.breaches();
        let epoch = self.epoch();
        breaches.extend(stall.map(|detail| Breach { promise: Promise::Recovery, epoch, detail }));
        breaches
    }

    /// For tests: [`World::heal_and_judge`], panicking at any breach.
    #[track_caller]
    pub fn assert_promises_kept(&mut self) {
        let breaches: Vec<_> = self.heal_and_judge().iter().map(Breach::to_string).collect();
        assert!(breaches.is_empty(), "seed {}:\n{}", self.plan.seed, breaches.join("\n"));
    }

    fn is_genuine(&self, epoch: Epoch, outcome: Outcome) -> bool {
        let Outcome::Signed { level_mm, signature } = outcome else { return false };
        let reading = Reading::new(self.charter.reach, self.charter.schedule, epoch, level_mm);
        self.history.keys.iter().any(|key| SignedReading { reading, signature }.verify(key).is_ok())
    }
}

/// One epoch before the judge. Each check gives what went wrong, if anything did.
struct Case<'a> {
    world: &'a World,
    epoch: Epoch,
    record: &'a EpochRecord,
    cell: Cell,
    readings: BTreeMap<i32, u64>,
    first_later: Option<(u64, Epoch)>,
}

impl Case<'_> {
    fn breaches(&self) -> Vec<Breach> {
        let findings = [
            (Promise::Unique, self.second_reading()),
            (Promise::InRange, self.out_of_range()),
            (Promise::Saved, self.falsely_missed().or_else(|| self.not_passed_on())),
            (Promise::InOrder, self.out_of_order()),
            (Promise::NeverGuessed, self.guessed().or_else(|| self.forgery_accepted())),
            (Promise::Saved, self.not_fetched()),
            (Promise::OnTime, self.late().or_else(|| self.not_marked_missed())),
            (Promise::Recovery, self.not_refilled()),
            (Promise::Recovery, self.needlessly_undecided()),
        ];
        let breach = |(promise, detail): (Promise, Option<String>)| {
            Some(Breach { promise, epoch: self.epoch, detail: detail? })
        };
        findings.into_iter().filter_map(breach).collect()
    }

    fn second_reading(&self) -> Option<String> {
        (self.readings.len() > 1 && self.cell.owes_unique())
            .then(|| format!("levels {:?} all have signatures", self.readings.keys()))
    }

    fn out_of_range(&self) -> Option<String> {
        let (low, high) = self.record.honest_range_mm()?;
        let slack_mm = i64::from(self.cell.allowed_error_mm()?);
        self.readings.keys().find_map(|&level_mm| {
            let allowed = i64::from(low) - slack_mm..=i64::from(high) + slack_mm;
            (!allowed.contains(&level_mm.into()))
                .then(|| format!("{level_mm} is more than {slack_mm} from {low}..={high}"))
        })
    }

    fn falsely_missed(&self) -> Option<String> {
        let (world, epoch) = (self.world, self.epoch);
        let (level_mm, _) = self.readings.first_key_value()?;
        let mut served = self.record.served.iter();
        let wrong =
            served.find(|it| it.outcome == Outcome::Missed && world.node(it.node).honest)?;
        (world.owes_consensus(epoch..=epoch, epoch..=epoch)
            || world.was_one_disk_lost_beside_its_mark(epoch)
            || world.were_signers_in_touch(epoch, wrong.at_ms))
        .then(|| format!("node {} says missed, though {level_mm} has a signature", wrong.node))
    }

    /// C6. A recovery closes the epochs before it, whatever the lost witnesses had permitted.
    fn out_of_order(&self) -> Option<String> {
        let (world, (later_ms, later)) = (self.world, self.first_later?);
        let after_ms = self.readings.values().min()?.checked_sub(later_ms).filter(|it| *it > 0)?;
        let epochs = self.epoch..=later;
        let is_recovered = world.roster_at(later).position().recovery
            != world.roster_at(self.epoch).position().recovery;
        (world.owes_consensus(epochs.clone(), epochs) && !is_recovered)
            .then(|| format!("it was first signed {after_ms} ms after epoch {later}"))
    }

    /// K8: only if it has two proposals (C6). Or else it has no reading, and either a quorum of its honest
    /// witnesses was not to be had, or too few could swear beside a faulty one to free those that have
    /// locked a level (C4).
    fn needlessly_undecided(&self) -> Option<String> {
        let (world, roster) = (self.world, self.world.roster_at(self.epoch));
        if !world.history.is_undecided(self.epoch) || world.proposals(self.epoch) > 1 {
            return None;
        }
        let since = || world.history.epochs.range(self.epoch..).map(|(_, record)| record);
        let mut at_hand = world.honest_among(&roster.witnesses);
        at_hand.retain(|&id| {
            let is_out = |it: &&EpochRecord| it.struck().any(|struck| struck == id);
            let has_left = world.roster().witness_seat(&world.node(id).member.key).is_none();
            !has_left || (since().filter(is_out).count() as u64) < PATIENCE_EPOCHS / 2
        });
        let could_settle = at_hand.len() >= roster.witness_quorum().settling();
        let (seated, quorum) = (world.ids_of(&roster.witnesses), roster.witness_quorum());
        let is_faulty = |id: &NodeId| !world.node(*id).honest || self.record.forgetful.contains(id);
        let is_locked = |id: &NodeId| world.has_locked_a_level(*id, self.epoch);
        let can_free_the_locks = !seated.iter().any(is_faulty)
            || !seated.iter().any(is_locked)
            || at_hand.iter().filter(|id| !is_faulty(id) && !is_locked(id)).count()
                >= quorum.reassuring();
        (could_settle && can_free_the_locks || !self.readings.is_empty())
            .then(|| "its page lists it as undecided".into())
    }

    /// A station that is not out, then or in the next epoch, lacks a reading that exists.
    fn not_passed_on(&self) -> Option<String> {
        let deadline_ms = self.world.charter.schedule.deadline_ms(self.epoch);
        let due_ms = deadline_ms + SAVED_BY_MS;
        self.readings.values().find(|&&since_ms| since_ms < deadline_ms)?;
        let holds = |id| self.record.served.iter().any(|s| s.node == id && s.at_ms <= due_ms);
        let prompt = self.cell.prompt_stations.as_ref().filter(|_| due_ms < self.world.now_ms())?;
        let lacking: Vec<NodeId> = prompt.iter().copied().filter(|&id| !holds(id)).collect();
        let mut still_in = lacking.first().and_then(|_| self.world.cell(self.epoch + 1))?;
        let id = still_in.prompt_stations.take()?.into_iter().find(|id| lacking.contains(id))?;
        Some(format!("node {id} lacks the reading {SAVED_BY_MS} ms after the deadline"))
    }

    fn guessed(&self) -> Option<String> {
        let level_mm = self.readings.keys().next()?;
        let reports = self.record.samples.len() + self.cell.liars;
        (reports < self.cell.quorum.honest_alone())
            .then(|| format!("{level_mm} was signed though only {reports} stations could report"))
    }

    fn forgery_accepted(&self) -> Option<String> {
        let mut checked = Vec::new();
        for served in self.record.served.iter().filter(|s| self.world.node(s.node).honest) {
            if served.level_mm().is_some() && !checked.contains(&served.outcome) {
                if !self.world.is_genuine(self.epoch, served.outcome) {
                    return Some(format!("node {} serves a forgery", served.node));
                }
                checked.push(served.outcome);
            }
        }
        None
    }

    fn late(&self) -> Option<String> {
        let deadline_ms = self.world.charter.schedule.deadline_ms(self.epoch);
        self.cell.prompt_stations.as_ref().filter(|_| deadline_ms <= self.world.now_ms())?;
        match self.world.latency_ms(self.epoch) {
            Some(latency_ms) if latency_ms < self.world.plan.period_ms => None,
            Some(latency_ms) => Some(format!("signed after {latency_ms} ms")),
            None => Some("never signed".into()),
        }
    }
}
