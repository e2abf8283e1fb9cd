//! Judges a finished run by the five promises, each where it is owed and nowhere else.
//!
//! A reading *exists* if any node holds a valid signature for it, or if the liars could make one
//! from their own key shares and the signature shares that reached them, whether or not they did.

mod cell;
mod excuses;
mod outages;

use std::collections::BTreeMap;
use std::fmt;

use basin_protocol::generation::Generation;
use basin_protocol::keeper::Vault;
use basin_protocol::motion::Motion;
use basin_reading::{Epoch, Outcome, Reading, Roster, SignedReading};

pub use cell::Cell;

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
/// After that, one of so many epochs must be signed even on links where none is owed on time.
const PROGRESS_EPOCHS: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
#[value(rename_all = "verbatim")]
pub enum Promise {
    Unique,
    InRange,
    Saved,
    NeverGuessed,
    OneKey,
    OnTime,
    /// No nonce signs twice, which would give away a key share.
    SingleUseNonces,
    /// After healing, the reach signs again and nothing is left unknown.
    Recovery,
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
        Some(Cell::of(self, self.roster_at(epoch)?, epoch))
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
        let mut breaches = self.history.breaches.clone();
        let forked_at = self.excusable_fork().unwrap_or(Epoch::MAX);
        breaches.extend(self.second_key().filter(|_| forked_at == Epoch::MAX));
        breaches.extend(self.second_successor());
        let stolen = |detail| Breach { promise: Promise::OneKey, epoch: self.epoch(), detail };
        breaches.extend(self.history.loot.breach().map(stolen));
        for (&epoch, record) in self.history.epochs.range(..forked_at) {
            let Some(cell) = self.cell(epoch) else { continue };
            let case = Case { world: self, epoch, record, cell, readings: self.readings(epoch) };
            breaches.extend(case.breaches());
        }
        breaches
    }

    /// Ends all faults, demands recovery within the contract's limits, and judges the whole run.
    pub fn heal_and_judge(&mut self) -> Vec<Breach> {
        self.heal();
        let recovery = self.recover();
        self.judge(recovery)
    }

    /// The same, but once the reach has recovered the liars leave for good, and it must go on signing.
    pub fn end_without_liars(&mut self) -> Vec<Breach> {
        self.heal();
        let recovery = self.recover().and_then(|()| self.outlast_liars());
        self.judge(recovery)
    }

    fn judge(&self, recovery: Result<(), String>) -> Vec<Breach> {
        let stall = recovery
            .err()
            .filter(|_| !self.was_founded_in_vain() && self.excusable_fork().is_none());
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

    /// Runs to the reach's first tick, and notes a breach if its key is owed and comes too late.
    pub(super) fn demand_a_key(&mut self) {
        let owed = Cell::of(self, &self.founding_roster(), self.epoch()).owes_progress();
        // The limit is for the first reading, whose epoch has yet to begin and to end.
        let limit_ms = KEYED_BY_MS.saturating_sub(2 * self.plan.period_ms);
        if !self.run_until(limit_ms, |world| world.roster().is_some()) && owed {
            let (promise, epoch) = (Promise::Recovery, self.epoch());
            self.history.breaches.push(Breach { promise, epoch, detail: "no key in time".into() });
        }
        self.run_epochs(0);
    }

    fn owes_progress(&self) -> bool {
        let founders = self.founding_roster();
        Cell::of(self, self.roster().unwrap_or(&founders), self.epoch()).owes_progress()
    }

    fn outlast_liars(&mut self) -> Result<(), String> {
        if !self.owes_progress() || self.has_lost_its_quorum() {
            return Ok(());
        }
        self.dismiss_liars();
        // The liars may have helped with the epoch that is open.
        self.run_for_ms(1);
        match self.run_epochs(PROGRESS_EPOCHS).any(|epoch| self.level_mm(epoch).is_some()) {
            true => Ok(()),
            false => Err("nothing is signed after the liars have left".into()),
        }
    }

    fn recover(&mut self) -> Result<(), String> {
        if !self.owes_progress() {
            self.run_epochs(PROGRESS_EPOCHS);
            return Ok(());
        }
        let (healed_ms, healed) = (self.now_ms(), self.epoch());
        if self.has_lost_its_quorum() {
            return self.insist(healed_ms + SETTLED_BY_MS, |it| {
                it.settled_unless(healed, Self::awaits_signers)
            });
        }
        let shares_ms = if self.roster().is_some() { REPAIRED_BY_MS } else { KEYED_BY_MS };
        self.settle(healed, healed_ms)?;
        self.insist(healed_ms + SWAPPED_BY_MS, |world| match &world.standing_order {
            Some((_, id)) if !world.is_in_force(*id) => Err(format!("node {id} is never seated")),
            _ => Ok(()),
        })?;
        self.insist(healed_ms + shares_ms, Self::all_taking_part)?;
        let mut epochs = self.run_epochs(PROGRESS_EPOCHS);
        let last = epochs.end - 1;
        self.settle(last, self.now_ms())?;
        if !epochs.any(|epoch| self.level_mm(epoch).is_some()) {
            return Err("nothing is signed after healing".into());
        }
        if self.all_settled(last).is_err() {
            self.reform_witnesses();
        }
        self.insist(self.now_ms() + SETTLED_BY_MS, |world| world.all_settled(last))
    }

    /// Demands every outcome in time, but those that then still hang on a silent witness.
    fn settle(&mut self, through: Epoch, since_ms: u64) -> Result<(), String> {
        self.insist(since_ms + SETTLED_BY_MS, |world| world.all_settled(through))
            .or_else(|_| self.settled_unless(through, Self::hangs_on_a_silent_witness))
    }

    /// Runs until `check` passes, which it must by `limit_ms`.
    fn insist(
        &mut self,
        limit_ms: u64,
        check: impl Fn(&Self) -> Result<(), String>,
    ) -> Result<(), String> {
        while check(self).is_err() && self.now_ms() < limit_ms {
            self.run_to_ms(limit_ms.min(self.now_ms() + SAVED_BY_MS));
        }
        check(self)
    }

    fn all_settled(&self, through: Epoch) -> Result<(), String> {
        self.settled_unless(through, |_, _| false)
    }

    fn settled_unless(
        &self,
        through: Epoch,
        excused: fn(&Self, Epoch) -> bool,
    ) -> Result<(), String> {
        let Some(roster) = self.roster() else { return Ok(()) };
        for id in cell::honest(self, &roster.stations) {
            let unknown = |&epoch: &Epoch| {
                self.node(id).outcome(epoch).is_none()
                    && !self.is_stranded(id, epoch)
                    && !excused(self, epoch)
            };
            if let Some(epoch) = (roster.first_epoch..=through).find(unknown) {
                return Err(format!("node {id} still does not know epoch {epoch}"));
            }
        }
        Ok(())
    }

    fn all_taking_part(&self) -> Result<(), String> {
        let roster = self.roster_at(self.epoch()).ok_or("the reach has no key")?;
        let behind = |id: &NodeId| !self.node(*id).takes_part();
        let members = [&roster.stations, &roster.witnesses].map(|those| cell::honest(self, those));
        match members.concat().into_iter().find(behind) {
            Some(id) => Err(format!("node {id} never catches up, or never gets its share")),
            None => Ok(()),
        }
    }

    /// Whether the key was made while too many were out, and the honest never got a quorum of
    /// shares. The reach then signs only while the liars are willing.
    fn was_founded_in_vain(&self) -> bool {
        let founders = self.founding_roster();
        let enough = founders.quorum().honest_alone();
        let first_epoch = self.roster().map_or(Epoch::MAX, |roster| roster.first_epoch);
        let mut founding = self.history.epochs.range(..first_epoch).map(|(epoch, _)| *epoch);
        let too_few =
            match (self.roster(), self.history.permitted.last().and_then(Motion::successor)) {
                (Some(_), _) => self.history.share_holders.values().all(|ids| ids.len() < enough),
                (None, Some(Generation { sharing, .. })) => {
                    let honest = self.nodes().iter().filter(|node| node.honest);
                    let vaults = honest.map(|node| Vault::open(&node.disk.values));
                    vaults.filter(|vault| vault.share(sharing).is_some()).count() < enough
                }
                (None, None) => false,
            };
        too_few && founding.any(|epoch| !Cell::of(self, &founders, epoch).within_bounds)
    }

    fn founding_roster(&self) -> Roster {
        Roster {
            reach: self.charter.reach,
            generation: 0,
            first_epoch: 0,
            from_epoch: 0,
            stations: self.charter.founders.clone(),
            witnesses: self.charter.founding_witnesses.clone(),
            sharing_digest: [0; 32],
        }
    }

    /// A second key, or two rosters of one generation. Both are ruled out as a second reading is.
    fn second_key(&self) -> Option<Breach> {
        let rosters = &self.history.rosters;
        let twice =
            |generation| rosters.iter().filter(|r| r.roster.generation == generation).nth(1);
        let detail = match rosters.iter().find_map(|signed| twice(signed.roster.generation)) {
            _ if self.history.keys.len() > 1 => format!("keys {:?}", self.history.keys),
            Some(second) => format!("two rosters of generation {}", second.roster.generation),
            None => return None,
        };
        Some(Breach { promise: Promise::OneKey, epoch: self.epoch(), detail })
    }

    pub(super) fn roster_of(&self, generation: u64) -> Option<Roster> {
        let mut rosters = self.history.rosters.iter().map(|signed| &signed.roster);
        let signed = rosters.find(|roster| roster.generation == generation).cloned();
        signed.or_else(|| (generation == 0).then(|| self.founding_roster()))
    }

    /// Each two successors of one generation that could have permits, and whether uniqueness was
    /// owed all the way from the first one's poll to the second's.
    fn rivals(&self) -> impl Iterator<Item = (&Motion, &Motion, bool)> {
        let permitted = &self.history.permitted;
        let pairs = permitted.iter().flat_map(|a| permitted.iter().map(move |b| (a, b)));
        let are_rivals = |(a, b): &(&Motion, &Motion)| {
            a.generation == b.generation && a.epoch <= b.epoch && a.claim != b.claim
        };
        pairs.filter(are_rivals).filter_map(|(a, b)| {
            let electors = self.roster_of(a.generation)?;
            Some((a, b, (a.epoch..=b.epoch).all(|at| Cell::of(self, &electors, at).owes_unique())))
        })
    }

    /// It is a breach whether or not the liars go on to get both signed.
    fn second_successor(&self) -> Option<Breach> {
        let (first, second, _) = self.rivals().find(|(.., owed)| *owed)?;
        let detail =
            format!("generation {} got a successor in {} too", first.generation, first.epoch);
        Some(Breach { promise: Promise::OneKey, epoch: second.epoch, detail })
    }

    /// From when there was a second key or roster, where uniqueness was not owed. The reach is
    /// then two reaches, of which nothing more is promised.
    fn excusable_fork(&self) -> Option<Epoch> {
        self.second_key()?;
        let is_served = |motion: &Motion| {
            let mut served = self.history.rosters.iter().map(|signed| &signed.roster);
            served.any(|roster| motion.successor().is_some_and(|it| it.roster == *roster))
        };
        let forks = self.rivals().filter(|(a, b, owed)| !owed && is_served(a) && is_served(b));
        forks.filter_map(|(first, ..)| Some(first.successor()?.roster.from_epoch)).min()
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
}

impl Case<'_> {
    fn breaches(&self) -> Vec<Breach> {
        let findings = [
            (Promise::Unique, self.second_reading()),
            (Promise::InRange, self.out_of_range()),
            (Promise::Saved, self.falsely_missed().or_else(|| self.not_passed_on())),
            (Promise::NeverGuessed, self.guessed().or_else(|| self.forgery_accepted())),
            (Promise::OnTime, self.late()),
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
        self.readings.keys().find_map(|&level_mm| {
            let tolerance_mm = self.world.charter.tolerance_mm;
            let slack_mm =
                i64::from(self.cell_of_deciders(level_mm).allowed_error_mm(tolerance_mm)?);
            let allowed = i64::from(low) - slack_mm..=i64::from(high) + slack_mm;
            (!allowed.contains(&level_mm.into()))
                .then(|| format!("{level_mm} is more than {slack_mm} from {low}..={high}"))
        })
    }

    /// A roster that is signed late is dated back to epochs which its predecessor decided. If only
    /// the predecessor decided this level, its liars are those who could move it.
    fn cell_of_deciders(&self, level_mm: i32) -> Cell {
        let decided_by = |generation| self.record.decided.contains(&(level_mm, generation));
        let dated = self.world.roster_at(self.epoch).map_or(0, |roster| roster.generation);
        let outstayed = dated.checked_sub(1).filter(|it| decided_by(*it) && !decided_by(dated));
        let roster = outstayed.and_then(|generation| self.world.roster_of(generation));
        roster.map_or_else(|| self.cell.clone(), |it| Cell::of(self.world, &it, self.epoch))
    }

    fn falsely_missed(&self) -> Option<String> {
        let level_mm = self.readings.keys().next().filter(|_| self.cell.owes_saved())?;
        let mut served = self.record.served.iter();
        let wrong =
            served.find(|s| s.outcome == Outcome::Missed && self.world.node(s.node).honest)?;
        Some(format!("node {} says missed, though {level_mm} has a signature", wrong.node))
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
