//! A relay's configuration file.

use std::fs;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use hyper::http::uri::Authority;
use serde::{Deserialize, Serialize};

use crate::RelayError;

/// Relative paths count from the directory of the file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub name: String,
    /// `host:port` at which clients reach the relay.
    pub http: String,
    /// The address to bind, if it is not `http`. A name there that means 127.0.1.1, as a machine's
    /// own does on Debian, is bound on every interface.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub listen: Option<String>,
    /// The outcomes and pages. It may be emptied, or replaced by an older copy.
    pub data_dir: PathBuf,
    /// What the relay has learned to trust: each reach's key (`r07.pem`), its proof and the
    /// rosters. The alerts that it has given are here too.
    /// An operator may put a key here beforehand, and then no other is taken.
    pub pin_dir: PathBuf,
    pub pid_file: PathBuf,
    // Gains the residents' page. Off, since it needs the river's own names and stages. Set it on a
    // relay that the public reaches. Under 50,600 answers a second, a reading's p50 went from 85.4
    // to 85.5 ms. No gain was measured (journal/relays/residents-page.md).
    /// The file that configures the residents' page and alerts. Without it there are none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub residents: Option<PathBuf>,
    /// The `host:port` of each other relay. It takes their readings, having checked them.
    #[serde(default)]
    pub peers: Vec<String>,
    /// For how many days the stations' reports are kept: 7 unless it is set.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub report_days: Option<u32>,
    /// The same for the reports of a flood: 365 unless it is set.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub flood_report_days: Option<u32>,
    /// The memory that the relay may use, if less than its control group, its resource limits and its
    /// machine allow. It refuses the clients that would not fit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memory_mib: Option<NonZeroU32>,
    /// The charter of each reach to serve, or directories of them. The file of later rosters beside each
    /// is read too. SIGHUP adds new ones.
    pub charters: Vec<PathBuf>,
}

impl Config {
    pub fn report_days(&self) -> u32 {
        self.report_days.unwrap_or(7)
    }

    pub fn flood_report_days(&self) -> u32 {
        self.flood_report_days.unwrap_or(365)
    }

    pub fn load(path: &Path) -> Result<Self, RelayError> {
        let invalid = |problem: String| RelayError::Invalid { path: path.to_owned(), problem };
        let text = fs::read_to_string(path).map_err(RelayError::at(path))?;
        let mut config: Self = toml::from_str(&text).map_err(|error| invalid(error.to_string()))?;
        let base = path.parent().unwrap_or(Path::new(""));
        let paths = [&mut config.data_dir, &mut config.pin_dir, &mut config.pid_file];
        for path in paths.into_iter().chain(&mut config.residents).chain(&mut config.charters) {
            *path = base.join(&*path);
        }
        if config.pin_dir.starts_with(&config.data_dir) {
            return Err(invalid("pin_dir must be outside data_dir, which may be emptied".into()));
        }
        if let Some(peer) = config.peers.iter().find(|it| !is_host_and_port(it)) {
            let like = "must be like \"relay2.example.org:7000\"";
            return Err(invalid(format!("`peers` has {peer:?}, but each {like}")));
        }
        Ok(config)
    }
}

pub(crate) fn is_host_and_port(address: &str) -> bool {
    address.parse::<Authority>().is_ok_and(|it| !it.host().is_empty() && it.port_u16() > Some(0))
}
