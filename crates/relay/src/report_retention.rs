//! Deleting old reports. Those of a flood stay longer, since an inquiry will ask for them.

use std::ops::RangeInclusive;
use std::time::Duration;

use basin_archive::{Archive, StoreError};
use basin_reading::{Epoch, Outcome};

use crate::Config;

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
/// The rise before a flood and the fall after it are kept with it.
const FLOOD_MARGIN_MS: u64 = 6 * HOUR_MS;
/// A reach without stages is in flood when it stands so far above its usual level.
const FLOOD_RISE_MM: i32 = 1000;
/// The usual level is the median of so many hours before.
const USUAL_HOURS: u64 = 30 * 24;

/// The rule for one reach.
#[derive(Clone)]
pub struct ReportRetention {
    archive: Archive,
    days: u32,
    flood_days: u32,
    /// The lowest stage at which residents are warned, if there is one.
    flood_stage_mm: Option<i32>,
    /// The files that end before this epoch are known to be of floods.
    judged_until: Epoch,
}

impl ReportRetention {
    pub fn new(archive: Archive, config: &Config, flood_stage_mm: Option<i32>) -> Self {
        let (days, flood_days) = (config.report_days(), config.flood_report_days());
        Self { archive, days, flood_days, flood_stage_mm, judged_until: 0 }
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
    pub fn prune(&mut self) -> Result<(), StoreError> {
        let Some((files, latest)) = self.archive.report_files().zip(self.archive.latest()) else {
            return Ok(());
        };
        let now = latest.epoch.min(self.archive.schedule().epoch_at(basin_archive::now_ms()));
        let [first_kept, first_of_floods] = [self.days, self.flood_days]
            .map(|days| now.saturating_sub(self.epochs(u64::from(days) * DAY_MS)));
        for span in files.spans().into_iter().filter(|it| *it.end() < first_kept) {
            let is_of_a_flood = || *span.end() < self.judged_until || self.is_near_a_flood(&span);
            if *span.end() < first_of_floods || !is_of_a_flood() {
                files.delete(*span.start())?;
            }
        }
        self.judged_until = first_kept;
        Ok(())
    }

    fn is_near_a_flood(&self, span: &RangeInclusive<Epoch>) -> bool {
        let margin = self.epochs(FLOOD_MARGIN_MS);
        let near = self.archive.outcomes(span.start().saturating_sub(margin)..=span.end() + margin);
        let peak_mm = near.into_iter().flatten().filter_map(Outcome::level_mm).max();
        let unusual_mm = || Some(self.usual_mm(*span.end())?.saturating_add(FLOOD_RISE_MM));
        peak_mm.zip(self.flood_stage_mm.or_else(unusual_mm)).is_some_and(|(peak, mm)| peak >= mm)
    }

    fn usual_mm(&self, until: Epoch) -> Option<i32> {
        let hourly = (0..USUAL_HOURS).filter_map(|it| until.checked_sub(self.epochs(it * HOUR_MS)));
        let mut levels =
            Vec::from_iter(hourly.filter_map(|it| self.archive.outcome(it)?.level_mm()));
        levels.sort_unstable();
        levels.get(levels.len() / 2).copied()
    }
}
