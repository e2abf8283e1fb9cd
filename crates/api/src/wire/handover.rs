//! How a witness hands its reports over to the relays: the log of late ones, and the relays' receipts.

use basin_reading::{Epoch, NodeKey, Signature};
use serde::{Deserialize, Serialize};

use super::{ReportEventJson, text};

/// A place in a witness's log of late reports. The default is its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LateCursor {
    pub file: u64,
    pub skip: usize,
}

/// `/v1/reaches/{reach}/reports/late`. It has no reports at the end of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateReportsJson {
    /// The witness's newest roster. A relay that lacks it cannot judge the reports yet.
    pub generation: u64,
    pub next: LateCursor,
    pub reports: Vec<ReportEventJson>,
}

/// Which of one witness's reports a relay has on its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copied {
    pub before_epoch: Epoch,
    pub before_late_file: u64,
}

impl Copied {
    /// What two relays both have.
    pub fn in_common(self, other: Self) -> Self {
        Self {
            before_epoch: self.before_epoch.min(other.before_epoch),
            before_late_file: self.before_late_file.min(other.before_late_file),
        }
    }
}

/// `/v1/reaches/{reach}/reports/receipt`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptJson {
    #[serde(with = "text")]
    pub relay: NodeKey,
    #[serde(flatten)]
    pub copied: Copied,
    #[serde(with = "text")]
    pub signature: Signature,
}
