//! The machine's view of its archive. It sees its own records at once, before any client does.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use basin_archive::{Archive, MissedRun, Runs};
use basin_protocol::Ledger;
use basin_protocol::machine::Damage;
use basin_reading::{Epoch, NodeKey, Outcome, SignedPage};
use bytes::Bytes;

use crate::store::Write;

/// What the writes that are on their way to the archive will change there.
#[derive(Default)]
pub struct Unrecorded {
    /// `None` is a `missed` that a page has disproved.
    outcomes: BTreeMap<Epoch, Option<Outcome>>,
    /// The same epochs as runs, since an outage is closed in tens of thousands, and no search may step through those.
    filled: Runs,
    disproved: Runs,
    missed: Vec<MissedRun>,
    pages: Vec<SignedPage>,
}

impl Unrecorded {
    pub fn over<'a>(&'a self, archive: &'a Archive) -> impl Ledger {
        Overlay { new: self, archive }
    }

    pub fn add(&mut self, write: &Write, archive: &Archive) {
        match write {
            Write::Outcomes(outcomes) => self.add_outcomes(outcomes, archive),
            Write::Missed(runs) => self.missed.extend(runs.iter().cloned()),
            Write::Page(signed) => self.add_page(signed, archive),
            _ => {}
        }
    }

    fn add_outcomes(&mut self, outcomes: &[(Epoch, Outcome)], archive: &Archive) {
        let mut page: Option<SignedPage> = None;
        for &(epoch, outcome) in outcomes {
            let held = self.over(archive).outcome(epoch);
            let is_taken = match (held, outcome) {
                (None | Some(Outcome::Missed), Outcome::Signed { .. }) => true,
                (None, Outcome::Missed) => {
                    let last = page.take().filter(|it| it.page.epochs().contains(&epoch));
                    page = last.or_else(|| self.over(archive).page(epoch));
                    page.as_ref().is_none_or(|it| !it.page.has_reading(epoch))
                }
                _ => false,
            };
            if is_taken {
                self.outcomes.insert(epoch, Some(outcome));
                self.filled.insert(epoch..=epoch);
                self.disproved.remove(epoch);
            }
        }
    }

    fn add_page(&mut self, signed: &SignedPage, archive: &Archive) {
        let (ledger, page) = (Overlay { new: self, archive }, &signed.page);
        if ledger.newest_unpaged(page.epochs()).is_some() {
            let held = page.epochs().zip(ledger.outcomes(page.epochs()));
            let disproved =
                held.filter(|&(epoch, it)| it == Some(Outcome::Missed) && page.has_reading(epoch));
            for (epoch, _) in disproved {
                self.outcomes.insert(epoch, None);
                self.filled.remove(epoch);
                self.disproved.insert(epoch..=epoch);
            }
            self.pages.push(signed.clone());
        }
    }
}

struct Overlay<'a> {
    new: &'a Unrecorded,
    archive: &'a Archive,
}

impl Overlay<'_> {
    fn outcomes(&self, epochs: RangeInclusive<Epoch>) -> Vec<Option<Outcome>> {
        let held = epochs.clone().zip(self.archive.outcomes(epochs));
        held.map(|(epoch, held)| *self.new.outcomes.get(&epoch).unwrap_or(&held)).collect()
    }

    /// The newest epoch of the range that lacks an outcome. `find` asks the archive the same.
    fn newest_lacking(
        &self,
        epochs: RangeInclusive<Epoch>,
        find: fn(&Archive, RangeInclusive<Epoch>) -> Option<Epoch>,
    ) -> Option<Epoch> {
        let (first, mut gap) = (*epochs.start(), find(self.archive, epochs.clone()));
        while let Some(filled) = gap.filter(|it| self.new.filled.contains(*it)) {
            let before = self.new.filled.greatest_absent(first..=filled);
            gap = before.and_then(|last| find(self.archive, first..=last));
        }
        gap.max(self.new.disproved.greatest(epochs))
    }

    fn new_page(&self, epoch: Epoch) -> Option<&SignedPage> {
        self.new.pages.iter().find(|it| it.page.epochs().contains(&epoch))
    }
}

impl Ledger for Overlay<'_> {
    fn outcome(&self, epoch: Epoch) -> Option<Outcome> {
        self.new.outcomes.get(&epoch).copied().unwrap_or_else(|| self.archive.outcome(epoch))
    }

    fn newest(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        let up_to = |last| self.archive.newest(*epochs.start()..=last);
        let held = std::iter::successors(up_to(*epochs.end()), |it| up_to(it.checked_sub(1)?))
            .find(|it| !self.new.disproved.contains(*it));
        held.max(self.new.filled.greatest(epochs))
    }

    fn newest_gap(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        self.newest_lacking(epochs, Archive::newest_gap)
    }

    fn newest_owed(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        let up_to = |last| self.newest_lacking(*epochs.start()..=last, Archive::newest_owed);
        let before = |gap: &Epoch| (epochs.start() < gap).then(|| up_to(gap - 1))?;
        std::iter::successors(up_to(*epochs.end()), before)
            .find(|gap| self.new_page(*gap).is_none_or(|it| !it.page.undecided.contains(gap)))
    }

    fn first_kept(&self) -> Epoch {
        self.archive.first_kept()
    }

    fn unlisted_readings(&self) -> Vec<Epoch> {
        self.archive.unlisted_readings()
    }

    fn damage(&self) -> Damage {
        let (outcomes, before) = self.archive.damage();
        Damage { outcomes, before }
    }

    fn has_saved_late_reports(&self, station: &NodeKey) -> bool {
        self.archive.has_saved_late_reports(station)
    }

    fn is_read_back(&self, generation: u64) -> bool {
        // Each question starts its work, so both are asked.
        self.archive.is_read_back(generation) & self.archive.has_copied_spare_reports(generation)
    }

    fn is_all_missed(&self, epochs: RangeInclusive<Epoch>) -> bool {
        self.newest_gap(epochs.clone()).is_none()
            && self.outcomes(epochs).iter().all(|it| *it == Some(Outcome::Missed))
    }

    fn missed_proofs(&self, epochs: RangeInclusive<Epoch>) -> Vec<Bytes> {
        let held = self.archive.missed_proofs(epochs.clone());
        let new = self.new.missed.iter().rev().filter(|(run, proof)| {
            let overlaps = run.start() <= epochs.end() && epochs.start() <= run.end();
            overlaps && !held.contains(proof) && self.newest_unpaged(run.clone()).is_some()
        });
        new.map(|(_, proof)| proof).chain(&held).cloned().collect()
    }

    fn page(&self, epoch: Epoch) -> Option<SignedPage> {
        self.new_page(epoch).cloned().or_else(|| self.archive.page(epoch))
    }

    fn newest_unpaged(&self, epochs: RangeInclusive<Epoch>) -> Option<Epoch> {
        let (first, mut found) = (*epochs.start(), self.archive.newest_unpaged(epochs)?);
        while let Some(signed) = self.new_page(found) {
            found = self.archive.newest_unpaged(first..=signed.page.first_epoch.checked_sub(1)?)?;
        }
        Some(found)
    }
}
