//! Deleting old reports. Those of a flood stay longer, since an inquiry will ask for them.
//!
//! No other copy of a report exists, so a file goes early only on proof that the river was calm. Each
//! file is judged while it is young, and the finding is saved: stages, scales and outcomes can all change
//! or be lost before it is old. A flood's file is never judged again.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use basin_archive::{Archive, Finding, ReportFiles, StoreError};
use basin_reading::{Epoch, Outcome, Roster};
use basin_residents::Place;

use crate::Config;

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
/// The rise before a flood and the fall after it are kept with it.
const FLOOD_MARGIN_MS: u64 = 6 * HOUR_MS;
/// A reach without stages is in flood when it stands so far above its usual level.
const FLOOD_RISE_MM: i32 = 1000;
/// The usual level is the median of so many hours before.
const USUAL_HOURS: u64 = 30 * 24;
/// After a change of scale, the usual level is unknown for so many hours: a flood may fill fewer.
const LEAST_USUAL_HOURS: usize = 7 * 24;

/// The rule for one reach.
#[derive(Clone)]
pub struct ReportRetention {
    archive: Archive,
    days: u32,
    flood_days: u32,
    /// It gives the stages at which residents are warned.
    place: Option<Place>,
}

/// What today's outcomes and stages show of the time around a file.
#[derive(Clone, Copy, PartialEq, Eq)]
enum River {
    InFlood,
    Calm,
    /// Nothing tells what a flood is on the scale of those levels.
    OnAnotherScale,
    /// Some outcomes are lacking, or something cannot be read.
    Unknown,
}

impl ReportRetention {
    pub fn new(archive: Archive, config: &Config, place: Option<Place>) -> Self {
        let (days, flood_days) = (config.report_days(), config.flood_report_days());
        Self { archive, days, flood_days, place }
    }

    /// The epochs whose reports are kept only if they may be of a flood.
    pub(crate) fn epochs_of_floods_alone(&self, now: Epoch) -> Range<Epoch> {
        let ago = |days| now.saturating_sub(self.epochs(u64::from(days) * DAY_MS));
        ago(self.flood_days)..ago(self.days)
    }

    /// For how many epochs every report is kept.
    pub fn kept_epochs(&self) -> u64 {
        self.epochs(u64::from(self.days) * DAY_MS)
    }

    fn epochs(&self, ms: u64) -> u64 {
        ms.div_ceil(self.archive.schedule().period_ms)
    }

    /// Prunes now, and then each hour.
    pub async fn run(mut self) {
        loop {
            let prune = move || {
                if let Err(error) = self.prune() {
                    tracing::warn!(%error, "cannot delete old reports");
                }
                self
            };
            let Ok(pruned) = tokio::task::spawn_blocking(prune).await else { return };
            self = pruned;
            tokio::time::sleep(Duration::from_millis(HOUR_MS)).await;
        }
    }

    /// Age counts from the newest reading or the clock, whichever is earlier. So neither a wrong clock
    /// here nor a reading from the future deletes anything early.
    pub fn prune(&self) -> Result<(), StoreError> {
        let Some((files, latest)) = self.archive.report_files().zip(self.archive.latest()) else {
            return Ok(());
        };
        let now = latest.epoch.min(self.archive.schedule().epoch_at(basin_archive::now_ms()));
        let Range { start: first_of_floods, end: first_kept } = self.epochs_of_floods_alone(now);
        let (mut noted, trusts_calm) = (Ok(()), !self.may_have_overlooked_a_flood(files)?);
        for span in files.spans() {
            let (first, is_old) = (*span.start(), *span.end() < first_kept);
            let is_judged = files.is(Finding::Flood, first)?
                || !is_old && trusts_calm && files.is(Finding::Calm, first)?;
            if is_old && (*span.end() < first_of_floods || self.is_proved_calm(&span)?) {
                files.delete(first)?;
            } else if !is_judged {
                // A disk that is too full for a note must still be pruned.
                noted = noted.and(match self.river_near(&span) {
                    River::InFlood => files.note(Finding::Flood, first),
                    River::Calm => files.note(Finding::Calm, first),
                    River::OnAnotherScale | River::Unknown => Ok(()),
                });
            }
        }
        noted
    }

    /// A file that was found calm is looked at again, in case a stage that was too high has been corrected.
    pub(crate) fn is_proved_calm(&self, span: &RangeInclusive<Epoch>) -> Result<bool, StoreError> {
        let was =
            |it| self.archive.report_files().map_or(Ok(false), |files| files.is(it, *span.start()));
        Ok(!was(Finding::Flood)?
            && match self.river_near(span) {
                River::Calm => true,
                River::OnAnotherScale => was(Finding::Calm)?,
                River::InFlood | River::Unknown => false,
            })
    }

    fn river_near(&self, span: &RangeInclusive<Epoch>) -> River {
        let (margin, first_epoch) = (self.epochs(FLOOD_MARGIN_MS), self.first_epoch());
        let near = span.start().saturating_sub(margin).max(first_epoch)
            ..=span.end().saturating_add(margin);
        let newest = self.archive.roster_at(*near.end());
        let is_alike = |epoch: &Epoch| {
            let pair = self.archive.roster_at(*epoch).zip(newest.as_ref());
            pair.is_some_and(|(roster, newest)| share_a_scale(&roster, newest))
        };
        let alike = near.clone().rev().take_while(is_alike).last().map(|it| it..=*near.end());
        let flood_mm = newest.as_ref().and_then(|it| self.flood_mm(it, *span.end()));
        let Some((alike, flood_mm)) = alike.zip(flood_mm) else { return River::OnAnotherScale };
        let reaches = self.reaches(flood_mm, &alike);
        if reaches == Some(true) {
            River::InFlood
        } else if reaches.is_none() || self.archive.newest_owed(near.clone()).is_some() {
            River::Unknown
        } else if alike == near {
            River::Calm
        } else {
            River::OnAnotherScale
        }
    }

    /// A flood may break so many gauges that nothing is signed. The reports are then its only record.
    /// `None` if nothing shows a flood, but something could not be read.
    fn reaches(&self, flood_mm: i32, epochs: &RangeInclusive<Epoch>) -> Option<bool> {
        let mut is_all_read = true;
        for (epoch, outcome) in epochs.clone().zip(self.archive.outcomes(epochs.clone())) {
            let highest_mm = self.level_mm(epoch, outcome).and_then(|level_mm| match level_mm {
                Some(_) => Some(level_mm),
                None => {
                    Some(self.archive.all_reports(epoch).ok()?.iter().map(|it| it.level_mm).max())
                }
            });
            if highest_mm.flatten() >= Some(flood_mm) {
                return Some(true);
            }
            is_all_read &= highest_mm.is_some();
        }
        is_all_read.then_some(false)
    }

    /// The level of what the archive gave for this epoch. `None` if it holds an outcome that it could not read.
    fn level_mm(&self, epoch: Epoch, given: Option<Outcome>) -> Option<Option<i32>> {
        let is_read = given.is_some() || self.archive.newest_gap(epoch..=epoch).is_some();
        is_read.then(|| given.and_then(Outcome::level_mm))
    }

    /// Whether a file that passed for calm may reach today's stage, which has then been lowered since.
    fn may_have_overlooked_a_flood(&self, files: &ReportFiles) -> Result<bool, StoreError> {
        for span in files.spans() {
            let stage_mm = || self.stage_mm(&*self.archive.roster_at(*span.end())?);
            if files.is(Finding::Calm, *span.start())?
                && !files.is(Finding::Flood, *span.start())?
                && stage_mm().is_some_and(|it| self.reaches(it, &span) != Some(false))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn first_epoch(&self) -> Epoch {
        self.archive.earliest_epoch().unwrap_or(0)
    }

    /// The level from which the reach was in flood at this epoch, on this roster's scale.
    fn flood_mm(&self, roster: &Roster, epoch: Epoch) -> Option<i32> {
        if self.place.as_ref().is_some_and(|it| !it.stages.is_empty()) {
            return self.stage_mm(roster);
        }
        Some(self.usual_mm(roster, epoch)?.saturating_add(FLOOD_RISE_MM))
    }

    /// The lowest stage, if it is on this roster's scale.
    fn stage_mm(&self, roster: &Roster) -> Option<i32> {
        let place = self.place.as_ref()?;
        let is_todays = share_a_scale(roster, &*self.archive.roster_in_force()?);
        let lowest_mm = place.stages.iter().map(|it| it.level_mm).min();
        lowest_mm.filter(|_| is_todays && place.datum_fault(roster).is_none())
    }

    fn usual_mm(&self, scale: &Roster, until: Epoch) -> Option<i32> {
        let hourly = (0..USUAL_HOURS).map_while(|it| until.checked_sub(self.epochs(it * HOUR_MS)));
        let hourly = Vec::from_iter(hourly.filter(|it| *it >= self.first_epoch()));
        let is_alike = |epoch: &&Epoch| {
            self.archive.roster_at(**epoch).is_some_and(|it| share_a_scale(&it, scale))
        };
        let alike = &hourly[..hourly.iter().take_while(is_alike).count()];
        if alike.len() < hourly.len().min(LEAST_USUAL_HOURS)
            || alike.iter().any(|it| self.archive.newest_owed(*it..=*it).is_some())
        {
            return None;
        }
        let mut levels = Vec::new();
        for &epoch in alike {
            levels.extend(self.level_mm(epoch, self.archive.outcome(epoch))?);
        }
        levels.sort_unstable();
        levels.get(levels.len() / 2).copied()
    }
}

/// Whether a level means the same under both rosters.
fn share_a_scale(a: &Roster, b: &Roster) -> bool {
    let [a, b] = [a, b].map(|it| (&it.annex.datum, it.annex.reference, it.annex.tables.is_empty()));
    a == b
}
