//! A witness's spare copy of the reports and vouchers, for a time in which every relay is away.
//!
//! The server writes it on the side. Reports are not synced, since each of the witnesses has them.

use basin_reading::Epoch;

use super::Keeper;
use crate::{Archive, StoreError, now_ms};

/// A day at the usual period, and 37 MB for 30 stations.
pub const SPARE_REPORT_EPOCHS: u64 = 17_280;

impl Archive {
    /// A witness works on without them, if their directory cannot be opened.
    pub fn keep_spare_reports(&self, seats: usize) {
        if let Err(error) =
            self.open_report_files(&self.dir().join("reports"), seats, Keeper::Witness)
        {
            tracing::warn!(reach = %self.reach(), %error, "no reports are kept for relays that are away");
        }
    }

    pub(crate) fn has_spare_reports(&self) -> bool {
        self.report_files().is_some() && !self.is_a_relays()
    }

    /// Deletes the old ones first, which makes room on a full disk. Age counts from the newest outcome or
    /// the clock, whichever is earlier.
    pub(crate) fn renew_spare_reports(&self) -> Result<(), StoreError> {
        let Some(files) = self.report_files() else { return Ok(()) };
        let now = self.newest(0..=Epoch::MAX).unwrap_or(0).min(self.schedule().epoch_at(now_ms()));
        let first_kept = now.saturating_sub(SPARE_REPORT_EPOCHS);
        let mut old = files.spans().into_iter().filter(|it| *it.end() < first_kept);
        old.try_for_each(|it| files.delete(*it.start())).and(self.save_reports())
    }
}
