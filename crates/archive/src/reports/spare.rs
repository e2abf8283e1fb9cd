//! A witness's spare copy of the reports and vouchers, for a time in which every relay is away.
//!
//! No other copy of a report may exist, so neither its age nor a full disk deletes it. Only the signed
//! receipts of all relays do, and the witness asks for those itself. The server writes the files on the side.
//! Until they are synced, the witness's journal holds the newest reports too.

use std::collections::BTreeSet;

use basin_api::wire::Copied;
use basin_reading::Epoch;

use super::{Keeper, late};
use crate::{Archive, StoreError, lock, now_ms};

/// So many epochs' reports stay though they are copied: a day at the usual period, and 37 MB for 30 stations.
pub const SPARE_REPORT_EPOCHS: u64 = 17_280;
const DAY_MS: u64 = 86_400_000;
/// What an epoch's outcome and its share of a page take on the disk.
const HISTORY_BYTES_PER_EPOCH: u64 = 100;

impl Archive {
    /// A witness works on without them while their directory cannot be opened. Each save tries that again.
    pub fn keep_spare_reports(&self, seats: usize) {
        self.held_reports().spare_seats.get_or_init(|| seats);
        if let Err(error) = self.open_spare_reports() {
            tracing::warn!(reach = %self.reach(), %error, "no reports are kept for relays that are away");
        }
    }

    fn open_spare_reports(&self) -> Result<(), StoreError> {
        match self.held_reports().spare_seats.get().filter(|_| self.lacks_its_report_files()) {
            Some(seats) => {
                self.open_report_files(&self.dir().join("reports"), *seats, Keeper::Witness)
            }
            None => Ok(()),
        }
    }

    pub fn has_spare_reports(&self) -> bool {
        self.held_reports().spare_seats.get().is_some()
    }

    /// Whether it is a witness's that has yet to open them, and so cannot say which reports it holds.
    pub fn lacks_its_report_files(&self) -> bool {
        self.has_spare_reports() && self.report_files().is_none()
    }

    pub fn save_spare_reports(&self) -> Result<(), StoreError> {
        self.open_spare_reports()?;
        let late = self.report_files().map_or(Ok(()), |files| self.save_late_reports(files));
        self.save_waiting_reports().and(self.save_reports_in_turn()).and(late)
    }

    /// Age counts from the newest outcome or the clock, whichever is earlier.
    fn age_of(&self, epoch: Epoch) -> u64 {
        let now = self.newest(0..=Epoch::MAX).unwrap_or(0).min(self.schedule().epoch_at(now_ms()));
        now.saturating_sub(epoch)
    }

    /// Voids the receipts so far, if a relay may have signed for this epoch without the reports just added.
    pub fn note_added_reports(&self, epoch: Epoch) {
        if let Some(files) = self.report_files().filter(|_| self.has_spare_reports())
            && !self.is_spare(epoch)
        {
            files.begin_an_edition();
        }
    }

    /// Whether this epoch's reports stay, whatever the relays have.
    pub(super) fn is_spare(&self, epoch: Epoch) -> bool {
        self.age_of(epoch) <= SPARE_REPORT_EPOCHS
    }

    fn age_of_the_oldest_reports(&self) -> u64 {
        let oldest = self.report_files().and_then(|it| it.spans().into_iter().next());
        oldest.map_or(0, |it| self.age_of(*it.end()))
    }

    /// Whether reports have waited for their receipts for hours, so that a relay seems to be away.
    pub fn has_piled_up_reports(&self) -> bool {
        self.has_spare_reports() && self.age_of_the_oldest_reports() > SPARE_REPORT_EPOCHS * 9 / 8
    }

    /// The relays on whose receipts the witness deletes this reach's reports.
    pub fn keepers(&self) -> BTreeSet<String> {
        lock(&self.held_reports().keepers).clone()
    }

    pub fn set_keepers(&self, relays: BTreeSet<String>) {
        *lock(&self.held_reports().keepers) = relays;
    }

    /// The caller has verified that every relay has copied so much of this edition.
    pub fn delete_copied_reports(&self, edition: u64, copied: Copied) -> Result<(), StoreError> {
        let Some(files) = self.report_files() else { return Ok(()) };
        files.list_again()?;
        let late_files = self.held_reports().late.list_again(files)?;
        if files.edition() != edition {
            return Ok(());
        }
        let is_copied = |last: Epoch| last < copied.before_epoch && !self.is_spare(last);
        let mut old = files.spans().into_iter().filter(|it| is_copied(*it.end()));
        old.try_for_each(|it| files.delete(*it.start()))?;
        late::delete_before(
            files.dir(),
            &late_files,
            copied.before_late_file.min(now_ms().saturating_sub(DAY_MS)),
        )
    }

    /// Whether a witness of these reaches would fill its disk within a week, if nothing changed. Reports
    /// are no longer written once only the readings' reserve is left, so the disk is full for them then.
    pub fn will_fill_the_disk<'a>(mut all: impl Iterator<Item = &'a Self> + Clone) -> bool {
        let growth_bytes = |it: &Self| {
            let (week, held) =
                (7 * DAY_MS / it.schedule().period_ms, it.age_of_the_oldest_reports());
            let more = if it.has_piled_up_reports() {
                week
            } else {
                SPARE_REPORT_EPOCHS.saturating_sub(held)
            };
            let files = it.report_files().filter(|_| it.has_spare_reports())?;
            Some(week * HISTORY_BYTES_PER_EPOCH + more * files.epoch_bytes())
        };
        let needed_bytes: u64 = all.clone().filter_map(growth_bytes).sum();
        let room_bytes = all
            .find(|it| it.has_spare_reports())
            .and_then(|it| it.report_files()?.room_bytes().ok());
        room_bytes.is_some_and(|it| it < needed_bytes)
    }
}
