//! The levels that a station takes while its clock shows a time before its own last report (A9).
//!
//! That clock is known to be wrong, so only the boot clock can date them, once others have borne out the time.
//! They are held in memory: after another boot nothing could date them, and a guess would be a false report.

use std::collections::VecDeque;

use basin_reading::Epoch;

use super::record::Entry;

/// As many minutes as the record holds. They take 18 MB.
const KEPT_MINUTES: usize = 400 * 24 * 60;
const MINUTE_MS: u64 = 60_000;

#[derive(Clone, Copy)]
struct Level {
    /// By the boot clock.
    taken_ms: u64,
    stage_mm: i32,
}

#[derive(Default)]
pub(super) struct Adrift {
    /// The station may have reported up to this epoch.
    last_reported: Epoch,
    /// The first and the highest level of each minute of the boot clock.
    minutes: VecDeque<[Level; 2]>,
}

impl Adrift {
    /// No level here can get an earlier date. `None` if there is none.
    pub fn earliest(&self) -> Option<Epoch> {
        (!self.minutes.is_empty()).then_some(self.last_reported + 1)
    }

    pub fn note(&mut self, last_reported: Epoch, taken_ms: u64, stage_mm: i32) {
        self.last_reported = self.last_reported.max(last_reported);
        let level = Level { taken_ms, stage_mm };
        match self.minutes.back_mut() {
            Some([first, highest]) if first.taken_ms / MINUTE_MS == taken_ms / MINUTE_MS => {
                if highest.stage_mm < stage_mm {
                    *highest = level;
                }
            }
            _ => {
                if self.minutes.len() == KEPT_MINUTES {
                    self.minutes.pop_front();
                }
                self.minutes.push_back([level; 2]);
            }
        }
    }

    /// Gives all of them up as entries, but those of epochs that may have a report.
    pub fn take(&mut self, epoch_at: impl Fn(u64) -> Epoch) -> Vec<Entry> {
        let Self { last_reported, minutes } = std::mem::take(self);
        let entry =
            |it: Level| Entry { epoch: epoch_at(it.taken_ms), stage_mm: it.stage_mm, signed: None };
        minutes.into_iter().flatten().map(entry).filter(|it| last_reported < it.epoch).collect()
    }
}
