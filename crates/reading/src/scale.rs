//! Which calibration a level has been put through (O11).

use core::fmt;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Reading};

/// A reach's datum and tables, named by the epoch from which they hold. Levels can be compared only on one scale.
///
/// The default is a reach's original scale. Calibrations of data format 8 and earlier began no new one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Scale {
    pub from_epoch: Epoch,
}

impl Reading {
    /// Whether the level may be taken to be on a scale without asking the witnesses. A reading's text names
    /// no scale, and a client may hear of a calibration only after its first reading.
    ///
    /// `bound_mm` is what reports on that scale prove, and `last` an earlier reading that was taken to be on it.
    /// If either is near, a calibration that the client has missed can have moved the level by little.
    pub fn fits_the_scale_of(&self, bound_mm: Option<u32>, last: Option<&Self>) -> bool {
        const NEAR_MM: u32 = 100;
        const NEAR_EPOCHS: u64 = 3;
        let is_near = |it: &Self| {
            it.epoch.abs_diff(self.epoch) <= NEAR_EPOCHS
                && it.level_mm.abs_diff(self.level_mm) <= NEAR_MM
        };
        bound_mm.is_some_and(|it| it <= NEAR_MM) || last.is_some_and(is_near)
    }
}

impl Scale {
    pub fn is_original(&self) -> bool {
        *self == Self::default()
    }
}

/// Its line in a signed text. The original scale has none, so texts that are older than scales stay genuine.
impl fmt::Display for Scale {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_original() { Ok(()) } else { writeln!(f, "scale {}", self.from_epoch) }
    }
}
