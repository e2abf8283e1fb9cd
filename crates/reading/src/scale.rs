//! Which calibration a level has been put through (O11).

use core::fmt;

use serde::{Deserialize, Serialize};

use crate::Epoch;

/// A reach's datum and tables, named by the epoch from which they hold. Levels can be compared only on one scale.
///
/// The default is a reach's original scale. Calibrations of data format 8 and earlier began no new one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Scale {
    pub from_epoch: Epoch,
}

impl Scale {
    /// Whether a reading is on a scale, given the bound that its epoch's reports on that scale prove. A reading's
    /// text names no scale, and a client may hear of a calibration only after its first reading.
    ///
    /// A bound takes 15 reports, so one is of a station that is neither lying nor out. It must also be narrow,
    /// in case more stations than that have missed the calibration.
    pub fn is_borne_out_by(bound_mm: Option<u32>) -> bool {
        const NEAR_MM: u32 = 100;
        bound_mm.is_some_and(|it| it <= NEAR_MM)
    }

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
