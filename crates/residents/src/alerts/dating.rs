//! When new settings came into force. The feed and the notices both date them by this rule.
//!
//! They apply from their loading. A slow clock would have them judge readings from before the edit, so the date
//! follows the clock forward until the witnesses have told the time.

use basin_archive::Archive;
use basin_reading::Epoch;
use serde::{Deserialize, Serialize};

/// A clock that seems to have moved by less than this has only been read late.
const JITTER_MS: u64 = 1000;

/// What a relay knows of the time as it loads its settings.
#[derive(Clone, Copy)]
pub struct Loading {
    pub clock_ms: u64,
    /// The time of the newest epoch that it holds.
    newest_ms: Option<u64>,
    /// If the settings are new, they apply from this time. They bear on no reading that the former ones have had.
    pub edited_ms: u64,
}

impl Loading {
    pub fn new(archive: &Archive, clock_ms: u64) -> Self {
        let newest_ms = archive.newest(0..=Epoch::MAX).map(|it| archive.schedule().tick_ms(it));
        let edited_ms = clock_ms.max(newest_ms.map_or(0, |it| it + 1));
        Self { clock_ms, newest_ms, edited_ms }
    }
}

/// While no witness has borne the date out: how long before this start it lies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt(Option<u64>);

impl Doubt {
    /// The doubt of an earlier run lasts if that run got no later epoch, which would have put its clock right.
    pub fn renew(&mut self, is_edited: bool, since_ms: u64, at: Loading) {
        let is_left = self.0.is_some() && at.newest_ms <= Some(since_ms);
        self.0 = (is_edited || is_left).then(|| at.clock_ms.saturating_sub(since_ms));
    }

    pub fn is_open(self) -> bool {
        self.0.is_some()
    }

    /// Takes the time of this start, as it is now known. Returns the date, if that must be later.
    pub fn correct(&mut self, since_ms: u64, start_ms: u64, is_confirmed: bool) -> Option<u64> {
        let date_ms = start_ms.saturating_sub(self.0?);
        self.0.take_if(|_| is_confirmed);
        Some(date_ms).filter(|it| *it > since_ms.saturating_add(JITTER_MS))
    }
}
