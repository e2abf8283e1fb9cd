//! What the reports that a server holds say of the river, whether or not their epoch is signed.
//!
//! Only the reports of an epoch's own roster count, on that roster's scale.

use basin_reading::{Bracket, Epoch, Reported, SignedReport};
use tokio::sync::watch;

use super::by_seat;
use crate::Archive;

impl Archive {
    /// `None` without any report. It may read the disk, unless the epoch's reports are in memory.
    pub fn reported(&self, epoch: Epoch) -> Option<Reported> {
        self.reported_by(epoch, &self.reports(epoch))
    }

    pub(crate) fn reported_by(&self, epoch: Epoch, reports: &[SignedReport]) -> Option<Reported> {
        let roster = self.roster_at(epoch).filter(|_| !reports.is_empty())?;
        let levels = by_seat(&roster, reports).map(|(_, it)| (it.station, it.level_mm));
        Reported::of(levels, roster.quorum(), 0)
    }

    pub fn bracket(&self, epoch: Epoch) -> Option<Bracket> {
        self.reported(epoch)?.bracket()
    }

    /// The [more telling](Reported::most_telling) of the running epoch and the last. It never reads the disk.
    pub fn newest_reported(&self) -> Option<(Epoch, Reported)> {
        let running = self.schedule().epoch_at(self.present_ms());
        let fresh = running.saturating_sub(1)..=running;
        let fresh = fresh.filter(|epoch| self.has_reports_in_memory(*epoch));
        Reported::most_telling(fresh.filter_map(|epoch| Some((epoch, self.reported(epoch)?))))
    }

    /// Signals every new report of an epoch near the present, which [`Archive::changes`] does not.
    pub fn report_arrivals(&self) -> watch::Receiver<()> {
        let arrivals = self.held_reports().arrivals.subscribe();
        self.held_reports().subscribed.notify_one();
        arrivals
    }

    pub async fn until_reports_are_awaited(&self) {
        while self.held_reports().arrivals.receiver_count() == 0 {
            self.held_reports().subscribed.notified().await;
        }
    }
}
