//! A witness's spare copy of the reports and vouchers, for a time in which every relay is away.
//!
//! The server writes it on the side. Reports are not synced, since each of the witnesses has them.

use basin_reading::Epoch;

use super::Keeper;
use crate::{Archive, StoreError, lock, now_ms};

/// A day at the usual period, and 37 MB for 30 stations.
pub const SPARE_REPORT_EPOCHS: u64 = 17_280;
/// Older ones wait so long for a relay to copy them, while there is room.
pub const UNCOPIED_REPORT_EPOCHS: u64 = 30 * SPARE_REPORT_EPOCHS;
/// That is so much, or half of a small disk: twice what counts as low, at least.
const ROOM_BYTES: u64 = 10_000_000_000;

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

    /// Anybody may say so, which costs no report of the last day, nor any that is still to come.
    pub(crate) fn note_reports_copied(&self, before: Epoch) {
        let mut copied_before = lock(&self.held_reports().copied_before);
        *copied_before = before.min(self.open_epoch()).max(*copied_before);
    }

    /// Deletes the old ones first, which makes room on a full disk. Age counts from the newest outcome or
    /// the clock, whichever is earlier.
    pub(crate) fn renew_spare_reports(&self) -> Result<(), StoreError> {
        let Some(files) = self.report_files() else { return Ok(()) };
        let now = self.newest(0..=Epoch::MAX).unwrap_or(0).min(self.schedule().epoch_at(now_ms()));
        let has_room =
            self.disk().is_some_and(|it| it.free_bytes > ROOM_BYTES.min(it.size_bytes / 2));
        let first_kept = first_kept(now, *lock(&self.held_reports().copied_before), has_room);
        let mut old = files.spans().into_iter().filter(|it| *it.end() < first_kept);
        old.try_for_each(|it| files.delete(*it.start())).and(self.save_reports())
    }
}

fn first_kept(now: Epoch, copied_before: Epoch, has_room: bool) -> Epoch {
    let most = if has_room { UNCOPIED_REPORT_EPOCHS } else { SPARE_REPORT_EPOCHS };
    copied_before.clamp(now.saturating_sub(most), now.saturating_sub(SPARE_REPORT_EPOCHS))
}

#[cfg(test)]
mod tests {
    use super::{SPARE_REPORT_EPOCHS as DAY, *};

    #[test]
    fn reports_stay_for_a_day_and_then_until_they_are_copied_if_there_is_room() {
        for (copied, has_room, kept) in
            [(0, true, 70), (90, true, 90), (100, true, 99), (0, false, 99)]
        {
            assert_eq!(first_kept(100 * DAY, copied * DAY, has_room), kept * DAY);
        }
    }
}
