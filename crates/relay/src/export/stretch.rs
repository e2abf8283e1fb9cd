//! What the servers' answers prove of one stretch of an export, and its lines.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use basin_api::wire::{DatumName, OutcomeJson, PageJson, Verdict};
use basin_reading::{Epoch, Outcome, Page, SignedPage, SignedReading};
use serde::Serialize;

use super::{Export, STRETCH_EPOCHS};
use crate::Verifier;
use crate::audit::datums::{Run, Runs};
use crate::audit::is_page_due;

/// What is known of some whole pages' epochs, or of the last few.
pub struct Stretch {
    epochs: RangeInclusive<Epoch>,
    outcomes: BTreeMap<Epoch, Outcome>,
    /// Of the readings, by the word of the server that gave each.
    datums: BTreeMap<Epoch, DatumName>,
    /// The epochs that a server has called so.
    undecided: BTreeSet<Epoch>,
    /// By first epoch.
    pub pages: BTreeMap<Epoch, SignedPage>,
    /// The servers that have answered for it.
    pub answered: BTreeSet<String>,
}

/// A stretch as it is written.
#[derive(Default)]
pub struct Lines {
    pub text: Vec<u8>,
    /// The first epochs of the pages that are there with all their readings.
    pub closed: BTreeSet<Epoch>,
    /// The first and the last.
    pub readings: Option<RangeInclusive<SignedReading>>,
    pub runs: Runs,
}

impl Lines {
    fn push(&mut self, line: &impl Serialize) {
        serde_json::to_writer(&mut self.text, line).expect("outcomes and pages are plain JSON");
        self.text.push(b'\n');
    }
}

impl Stretch {
    pub fn new(epochs: RangeInclusive<Epoch>) -> Self {
        let (outcomes, datums, undecided, pages, answered) = Default::default();
        Self { epochs, outcomes, datums, undecided, pages, answered }
    }

    /// Takes one server's genuine pages, and its outcomes up to the first forgery.
    pub fn take(
        &mut self,
        export: &Export,
        verifier: &Verifier,
        pages: Vec<PageJson>,
        claims: Vec<OutcomeJson>,
    ) {
        let starts: BTreeSet<_> = self.whole_page_starts().collect();
        for json in pages.into_iter().take(starts.len()) {
            let start = json.page.first_epoch;
            let is_lacking = starts.contains(&start) && !self.pages.contains_key(&start);
            if is_lacking && let Some(signed) = export.genuine(json) {
                self.pages.insert(start, signed);
            }
        }
        let (mut news, mut readings) = (Vec::new(), Vec::new());
        for OutcomeJson { epoch, verdict, undecided, datum, .. } in
            claims.into_iter().take(STRETCH_EPOCHS as usize)
        {
            if !self.epochs.contains(&epoch) || self.is_signed(epoch) {
                continue;
            }
            self.undecided.extend(undecided.then_some(epoch));
            let outcome = match verdict {
                Verdict::Signed { level_mm, signature } => Outcome::Signed { level_mm, signature },
                Verdict::Missed => Outcome::Missed,
                Verdict::Unknown => continue,
            };
            news.push((epoch, outcome, datum));
            let line = OutcomeJson::new(export.reach, export.schedule, epoch, Some(outcome));
            readings.extend(line.signed_reading());
        }
        let mut are_genuine = verifier.verify_each(&readings).into_iter();
        for (epoch, outcome, datum) in news {
            if outcome != Outcome::Missed && are_genuine.next() != Some(true) {
                break;
            }
            if !self.is_signed(epoch) {
                self.outcomes.insert(epoch, outcome);
                self.datums
                    .extend(datum.filter(|_| outcome != Outcome::Missed).map(|it| (epoch, it)));
            }
        }
    }

    /// Each page follows its last epoch.
    pub fn lines(&self, export: &Export) -> Lines {
        let json = |it| OutcomeJson {
            undecided: self.is_undecided(it),
            datum: match &export.rosters {
                Some(rosters) => DatumName::of(rosters.at(it)).filter(|_| self.is_signed(it)),
                None => self.datums.get(&it).copied(),
            },
            ..OutcomeJson::new(export.reach, export.schedule, it, self.outcome(it))
        };
        let mut lines = Lines::default();
        for epochs in self.page_epochs() {
            let outcomes = Vec::from_iter(epochs.clone().map(json));
            outcomes.iter().for_each(|outcome| lines.push(outcome));
            for outcome @ &OutcomeJson { epoch, datum, .. } in &outcomes {
                let Some(signed) = outcome.signed_reading() else { continue };
                lines.runs.push(Run { first: epoch, last: epoch, datum });
                lines.readings = Some(lines.readings.map_or(signed, |it| *it.start())..=signed);
            }
            if let Some(signed) = self.pages.get(epochs.start()) {
                lines.push(&PageJson::from(signed.clone()));
                let readings = outcomes.iter().filter_map(OutcomeJson::signed_reading);
                if signed.page.closes(readings.map(|it| it.reading)) {
                    lines.closed.insert(*epochs.start());
                }
            }
        }
        lines
    }

    /// The epochs of each page. The last may be cut short.
    pub fn page_epochs(&self) -> impl Iterator<Item = RangeInclusive<Epoch>> {
        let starts = self.epochs.clone().step_by(Page::EPOCHS as usize);
        starts.map(|start| start..=(start + Page::EPOCHS - 1).min(*self.epochs.end()))
    }

    fn whole_page_starts(&self) -> impl Iterator<Item = Epoch> {
        let whole = self.page_epochs().filter(|it| it.end() - it.start() + 1 == Page::EPOCHS);
        whole.map(|epochs| *epochs.start())
    }

    fn page_of(&self, epoch: Epoch) -> Option<&Page> {
        let (_, signed) = self.pages.range(..=epoch).next_back()?;
        (epoch <= signed.page.last_epoch).then_some(&signed.page)
    }

    fn is_signed(&self, epoch: Epoch) -> bool {
        matches!(self.outcomes.get(&epoch), Some(Outcome::Signed { .. }))
    }

    /// Under a page, only the page can mark an epoch undecided.
    fn is_undecided(&self, epoch: Epoch) -> bool {
        let is_listed = |page: &Page| page.undecided.contains(&epoch);
        self.outcome(epoch).is_none()
            && self.page_of(epoch).map_or(self.undecided.contains(&epoch), is_listed)
    }

    pub fn newest_signed(&self) -> Option<Epoch> {
        self.outcomes.keys().copied().rfind(|&epoch| self.is_signed(epoch))
    }

    pub fn skips_a_page(&self) -> bool {
        self.whole_page_starts().zip(self.pages.keys()).any(|(start, held)| start != *held)
    }

    /// Whether a page after the last that it holds is due.
    pub fn awaits_a_page(&self, latest: Option<Epoch>) -> bool {
        let newest_signed = self.newest_signed().max(latest.min(Some(*self.epochs.end())));
        let after_pages = self.pages.last_key_value().map(|(start, _)| start + Page::EPOCHS);
        is_page_due(after_pages.unwrap_or(*self.epochs.start()), newest_signed)
    }

    /// Under a page, only the page can mark an epoch missed.
    pub fn outcome(&self, epoch: Epoch) -> Option<Outcome> {
        match self.page_of(epoch) {
            Some(page) if !self.is_signed(epoch) => {
                page.missed.contains(&epoch).then_some(Outcome::Missed)
            }
            _ => self.outcomes.get(&epoch).copied(),
        }
    }

    /// Whether no server could add anything.
    pub fn is_proved(&self) -> bool {
        let is_missed =
            |epoch| self.page_of(epoch).is_some_and(|page| page.missed.contains(&epoch));
        self.whole_page_starts().all(|start| self.pages.contains_key(&start))
            && self.epochs.clone().all(|epoch| self.is_signed(epoch) || is_missed(epoch))
    }
}
