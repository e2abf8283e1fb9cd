//! The levels that a station takes while its clock shows a time before its own last report, or an epoch that
//! has a level already (A9).
//!
//! Only the boot clock can date them, once others have borne out the time. So they count only in their own
//! boot: after another nothing could date them, and a guess would be a false report.

use std::collections::{BTreeMap, BTreeSet};

use basin_reading::Epoch;
use serde::{Deserialize, Serialize};

use super::record::{Entry, KEPT_HOURS};
use crate::machine::{Action, BootId, Label, Saved};
use crate::statement::{load, put};

/// A live report waits until these are erased (D1), or a restart could date a second level to its epoch.
const PREFIX: &str = "reported-adrift-";
const MINUTE_MS: u64 = 60_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Level {
    /// By the boot clock.
    taken_ms: u64,
    stage_mm: i32,
}

/// The first and the highest level of each minute of the boot clock.
type Minutes = BTreeMap<u64, [Level; 2]>;
/// An hour of a boot, the station's last report by then, and the levels.
pub type AdriftHour = (u64, BootId, Epoch, Minutes);

#[derive(Default)]
pub(super) struct Adrift {
    boot: BootId,
    /// The station may have reported up to this epoch.
    last_reported: Epoch,
    hours: BTreeMap<u64, Minutes>,
    /// The hours that the disk has otherwise.
    unsaved: BTreeSet<u64>,
}

impl Adrift {
    pub fn load(saved: &Saved, boot: BootId) -> Self {
        let mut adrift = Self { boot, ..Self::default() };
        for (hour, taken_in, last_reported, minutes) in load::<AdriftHour>(saved, PREFIX) {
            if taken_in == boot {
                adrift.last_reported = adrift.last_reported.max(last_reported);
                adrift.hours.insert(hour, minutes);
            } else {
                adrift.unsaved.insert(hour);
            }
        }
        adrift
    }

    /// No level here can get an earlier date. `None` if there is none.
    pub fn earliest(&self) -> Option<Epoch> {
        (!self.hours.is_empty()).then_some(self.last_reported + 1)
    }

    pub fn note(&mut self, last_reported: Epoch, taken_ms: u64, stage_mm: i32) {
        self.last_reported = self.last_reported.max(last_reported);
        let (level, minute) = (Level { taken_ms, stage_mm }, taken_ms / MINUTE_MS);
        let minutes = self.hours.entry(minute / 60).or_default();
        match minutes.get_mut(&minute) {
            Some([_, highest]) if stage_mm <= highest.stage_mm => return,
            Some([_, highest]) => *highest = level,
            None => drop(minutes.insert(minute, [level; 2])),
        }
        self.unsaved.insert(minute / 60);
        if self.hours.len() > KEPT_HOURS {
            self.unsaved.extend(self.hours.pop_first().map(|(hour, _)| hour));
        }
    }

    /// Gives all of them up as entries, but those of epochs that may have a report.
    pub fn take(&mut self, epoch_at: impl Fn(u64) -> Epoch) -> Vec<Entry> {
        self.unsaved.extend(self.hours.keys());
        let (hours, last_reported) =
            (std::mem::take(&mut self.hours), std::mem::take(&mut self.last_reported));
        let entry =
            |it: Level| Entry { epoch: epoch_at(it.taken_ms), stage_mm: it.stage_mm, signed: None };
        let levels = hours.into_values().flat_map(Minutes::into_values).flatten();
        levels.map(entry).filter(|it| last_reported < it.epoch).collect()
    }

    /// Brings the disk up to date.
    pub fn save(&mut self) -> Vec<Action> {
        let save = |hour| {
            let label = Label(format!("{PREFIX}{hour}"));
            match self.hours.get(&hour) {
                Some(minutes) => put(label, &(hour, self.boot, self.last_reported, minutes)),
                None => Action::Erase(label),
            }
        };
        std::mem::take(&mut self.unsaved).into_iter().map(save).collect()
    }
}
