//! A disk that so many reaches share that none may change its files in every epoch (D6).
//!
//! A write costs even without a sync: the system writes each changed file out twice a minute, and its inode
//! too. So on a crowded disk new outcomes and reports wait in memory, and reaches take turns to write them.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use crate::{Archive, RECENT_REPORT_EPOCHS, StoreError, now_ms};

/// With outcomes and reports, so many reaches cause about 30 writes a second.
const MOST_UNCROWDED_REACHES: usize = 256;
/// The rest of their time in memory is left for a slow disk.
const REPORT_EPOCHS_IN_A_TURN: u64 = RECENT_REPORT_EPOCHS * 2 / 3;

#[derive(Default)]
pub(crate) struct Crowding {
    is_crowded: AtomicBool,
    /// The last in which the reports were saved.
    turn: AtomicU64,
}

impl Archive {
    /// Tells it how many reaches its server has.
    pub fn share_the_disk_among(&self, reaches: usize) {
        self.crowding().is_crowded.store(reaches > MOST_UNCROWDED_REACHES, Relaxed);
    }

    pub fn is_crowded(&self) -> bool {
        self.crowding().is_crowded.load(Relaxed)
    }

    /// As [`Archive::save_reports`]. On a crowded disk only a new voucher is written before the reach's turn.
    pub fn save_reports_in_turn(&self) -> Result<(), StoreError> {
        let Some(turn) = self.open_turn() else {
            return self.keep_published_vouchers();
        };
        let saved =
            if self.must_sync_in_turn() { self.sync_reports() } else { self.save_reports() };
        saved.inspect(|()| self.crowding().turn.store(turn, Relaxed))
    }

    /// No reading waits for a sync of the reports' files at a witness or a crowded relay, so each turn has one.
    pub(crate) fn must_sync_in_turn(&self) -> bool {
        (self.is_crowded() || self.has_spare_reports())
            && self.crowding().turn.load(Relaxed) != self.turn()
    }

    /// `None` if the disk is crowded, and the reach has had its present turn.
    pub(crate) fn open_turn(&self) -> Option<u64> {
        Some(self.turn())
            .filter(|it| !self.is_crowded() || self.crowding().turn.load(Relaxed) != *it)
    }

    fn turn(&self) -> u64 {
        // The clock's turn saves the last reports before a silence. Theirs comes though the clock stands still.
        let newest = self.recent_report_counts().pop_last().map_or(0, |it| it.0);
        let turn_of = |epoch| (epoch + u64::from(self.reach().0)) / REPORT_EPOCHS_IN_A_TURN;
        turn_of(self.schedule().epoch_at(now_ms())) + turn_of(newest)
    }
}
