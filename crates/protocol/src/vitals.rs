//! What a node says of itself. Nobody can check it, so it is small, and its texts are harmless.

use std::fmt;

use basin_reading::NodeKey;
use basin_reading::warning::{Warning, harmless};
use serde::{Deserialize, Serialize};

/// At most `N` characters, and [`harmless`], however it was made or decoded.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "String")]
pub struct Text<const N: usize>(String);

impl<const N: usize> Text<N> {
    pub fn new(text: &str) -> Self {
        Self(harmless(text, N))
    }
}

impl<const N: usize> From<String> for Text<N> {
    fn from(text: String) -> Self {
        Self::new(&text)
    }
}

impl<const N: usize> fmt::Display for Text<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// What only a driver can know of its machine.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    /// The release and build of the program.
    pub version: Text<48>,
    /// Why the gauge gives no level.
    pub gauge_fault: Option<Text<120>>,
    /// The most urgent of its other warnings, in that order. The length bounds what a liar can add to a report.
    pub warnings: [Option<Warning>; 3],
    pub disk_free_mb: u32,
    /// Zero if the disk could not be measured.
    pub disk_mb: u32,
    /// What its links of this reach have carried in both directions, in the `up_s` since its start.
    pub data_kb: u64,
    pub up_s: u32,
    /// These two are known only where the site supplies them.
    pub battery_mv: Option<u16>,
    pub signal_dbm: Option<i16>,
    /// For a witness: its votes wait too long for its disk. Others learn of that by its report.
    #[serde(skip)]
    pub is_disk_slow: bool,
    /// For a witness: how long each link has been up. Links outlive a machine that is built anew.
    #[serde(skip)]
    pub link_ages_ms: Vec<(NodeKey, u64)>,
    /// For a witness: how long ago each peer's newest message arrived.
    #[serde(skip)]
    pub silences_ms: Vec<(NodeKey, u64)>,
}

impl Vitals {
    pub fn warnings(&self) -> impl Iterator<Item = &Warning> {
        self.warnings.iter().flatten()
    }
}

/// What a station tells the witnesses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Word {
    pub vitals: Vitals,
    pub lacks_share: bool,
}
