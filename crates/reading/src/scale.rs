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
