//! The bound of the newest reading, kept in memory.
//!
//! `latest` is answered on the threads that read every request, and a stopped reach's reports are only on the disk.

use std::sync::{Arc, Mutex, OnceLock};

use basin_reading::{ChainPosition, Epoch};

use crate::{Archive, lock};

#[derive(Default)]
pub(crate) struct LatestBound(Mutex<Option<Kept>>);

#[derive(Clone)]
struct Kept {
    epoch: Epoch,
    roster: ChainPosition,
    /// Made before the reports are read, so a bound that a new report has overtaken goes into a forgotten cell.
    bound_mm: Arc<OnceLock<Option<u32>>>,
}

impl LatestBound {
    /// These epochs have gained a report or an outcome.
    pub fn forget_if_among(&self, epochs: impl IntoIterator<Item = Epoch>) {
        lock(&self.0).take_if(|kept| epochs.into_iter().any(|it| it == kept.epoch));
    }

    fn of(&self, epoch: Epoch, roster: ChainPosition) -> Kept {
        let mut kept = lock(&self.0);
        kept.take_if(|it| (it.epoch, it.roster) != (epoch, roster));
        kept.get_or_insert_with(|| Kept { epoch, roster, bound_mm: Arc::default() }).clone()
    }
}

impl Archive {
    /// It reads the disk once for a reading, and again only after an error or a new report.
    pub(crate) fn bound_of_the_latest(&self, epoch: Epoch, level_mm: i32) -> Option<u32> {
        let roster = self.roster_at(epoch).filter(|_| self.is_a_relays())?;
        let kept = self.latest_bound().of(epoch, roster.position()).bound_mm;
        if let Some(bound_mm) = kept.get() {
            return *bound_mm;
        }
        let reports = self.all_reports(epoch).ok()?;
        let bracket = self.reported_by(epoch, &reports).and_then(|it| it.bracket());
        *kept.get_or_init(|| bracket.map(|it| it.bound_mm(level_mm)))
    }
}
