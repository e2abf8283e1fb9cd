//! A relay's configuration file.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use basin_archive::wire::{MemberText, text};
use basin_reading::{ReachId, Schedule};
use serde::{Deserialize, Serialize};

use crate::RelayError;

/// Relative paths count from the directory of the file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub name: String,
    /// `host:port` at which clients reach the relay.
    pub http: String,
    /// The address to bind, if it is not `http`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub listen: Option<String>,
    /// The outcomes. It may be emptied, or replaced by an older copy.
    pub data_dir: PathBuf,
    /// What the relay trusts: each reach's key (`r07.pem`) and newest roster. An operator may put
    /// a key here beforehand, and must if most of the reach's founders have left.
    pub pin_dir: PathBuf,
    pub pid_file: PathBuf,
    /// The file that configures the residents' page and alerts. Without it there are none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub residents: Option<PathBuf>,
    pub reaches: Vec<ReachConfig>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReachConfig {
    #[serde(with = "text")]
    pub reach: ReachId,
    pub period_ms: u64,
    pub phase_ms: u64,
    /// Further `host:port` addresses to follow, such as newer stations. They are not trusted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub contacts: Vec<String>,
    /// The stations that made the key, and so may vouch for it.
    pub founders: Vec<MemberText>,
    #[serde(default)]
    pub witnesses: Vec<MemberText>,
}

impl ReachConfig {
    pub fn schedule(&self) -> Schedule {
        Schedule { period_ms: self.period_ms, phase_ms: self.phase_ms }
    }

    fn check(&self) -> Result<(), &'static str> {
        let members = || self.founders.iter().chain(&self.witnesses);
        if self.phase_ms >= self.period_ms {
            Err("phase_ms must be less than period_ms")
        } else if self.founders.is_empty() {
            Err("founders is empty")
        } else if members().map(|m| m.key).collect::<BTreeSet<_>>().len() < members().count() {
            Err("two members have the same key")
        } else {
            Ok(())
        }
    }
}

impl Config {
    pub fn load(path: &Path) -> Result<Self, RelayError> {
        let invalid = |problem: String| RelayError::Invalid { path: path.to_owned(), problem };
        let text = fs::read_to_string(path).map_err(RelayError::at(path))?;
        let mut config: Self = toml::from_str(&text).map_err(|error| invalid(error.to_string()))?;
        let base = path.parent().unwrap_or(Path::new(""));
        let paths = [&mut config.data_dir, &mut config.pin_dir, &mut config.pid_file];
        for path in paths.into_iter().chain(&mut config.residents) {
            *path = base.join(&*path);
        }
        config.check().map_err(invalid)?;
        Ok(config)
    }

    fn check(&self) -> Result<(), String> {
        if self.pin_dir.starts_with(&self.data_dir) {
            return Err("pin_dir must be outside data_dir, which may be emptied".into());
        }
        let mut seen = BTreeSet::new();
        for config in &self.reaches {
            if !seen.insert(config.reach) {
                return Err(format!("reach {} is listed twice", config.reach));
            }
            config.check().map_err(|problem| format!("reach {}: {problem}", config.reach))?;
        }
        Ok(())
    }
}
