//! How a witness hands its reports over to the relays: the log of late ones, and the relays' receipts.

use std::collections::BTreeMap;

use basin_reading::{Epoch, NodeKey, Signature};
use serde::{Deserialize, Serialize};

use super::{ReportEventJson, text};

/// On `/v1/reaches/{reach}/reports/held`: a number that changes whenever a witness may have gained old reports.
pub const EDITION_HEADER: &str = "basin-edition";
/// On the same: the relays that sign receipts for the witness's reports of that reach, with commas between them.
pub const RELAYS_HEADER: &str = "basin-relays";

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

/// `/v1/notices`: the reaches about which a relay has to ask. It leaves out those with nothing to say.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoticesJson {
    /// When the server began. Anything may have changed before that.
    pub since_ms: u64,
    /// It changes with the edition of any reach's reports.
    #[serde(default)]
    pub reports_edition: u32,
    pub reaches: BTreeMap<String, NoticeJson>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoticeJson {
    /// How many reports the log of late ones has gained since the start.
    pub late_reports: u64,
    /// The reach's status names readings that the witness had held as missed.
    pub has_restored: bool,
    /// The witness knows no key of the reach, so its stream has nothing to carry.
    pub is_keyless: bool,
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
