//! A dam's configuration file. Relative paths count from the file's directory.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use basin_api::client::is_server;
use basin_api::wire::{key_from_pem, text};
use basin_reading::{Datum, GroupKey, ReachId};
use serde::Deserialize;

use crate::registers::MAX_REACHES;

/// Sound gauges may differ by this much.
pub const DEFAULT_MAX_BOUND_MM: u32 = 100;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The file's directory, where each reach's voucher is kept.
    #[serde(skip)]
    pub dir: PathBuf,
    pub evidence_dir: PathBuf,
    // Gains registers for a controller. Off, since it opens a port that has no login. Set it for a
    // controller that polls, on that controller's network. No gain was measured
    // (journal/dams/dam-modbus-server.md).
    /// The address at which the registers are served.
    pub modbus: Option<String>,
    // Gains monitoring. Off, since only the site knows which network may see it. Set it wherever
    // Prometheus runs. No gain was measured (journal/operating/fleet-health.md).
    /// The address of `/metrics` and `/healthz`.
    pub http: Option<String>,
    // Gains readings at a broker. Off, since only the site knows its broker. Set it for a
    // controller that subscribes. No gain was measured, and there is no journal entry.
    pub mqtt: Option<Broker>,
    pub reaches: Vec<Reach>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reach {
    #[serde(with = "text")]
    pub reach: ReachId,
    /// The pinned `key.pem`. A dam never asks a source for a key.
    pub key_file: PathBuf,
    /// Only a check: the dam goes by the period that the key has signed, and stops if this differs.
    pub period_ms: Option<u64>,
    /// What the controller's set points are measured from. Without it, the first datum that the dam has seen.
    pub datum: Option<Datum>,
    /// A signed level is good only if the reports prove it to be this near the honest range.
    pub max_bound_mm: Option<u32>,
    /// Relays or stations, as `host:port` or an `https://` URL. None is trusted.
    pub sources: Vec<String>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Broker {
    pub host: String,
    pub port: u16,
    pub client_id: String,
    /// Each reach is published under `TOPIC/r07`.
    pub topic: String,
    pub username: Option<String>,
    pub password_file: Option<PathBuf>,
}

impl Config {
    pub fn load(path: &Path) -> Result<Self> {
        let mut config = Self::parse(&read(path)?)
            .with_context(|| format!("{} is not valid", path.display()))?;
        let base = path.parent().unwrap_or(Path::new(""));
        let keys = config.reaches.iter_mut().map(|reach| &mut reach.key_file);
        let password = config.mqtt.as_mut().and_then(|broker| broker.password_file.as_mut());
        for path in keys.chain(password).chain([&mut config.evidence_dir]) {
            *path = base.join(&*path);
        }
        config.dir = base.into();
        Ok(config)
    }

    fn parse(text: &str) -> Result<Self> {
        let config: Self = toml::from_str(text)?;
        ensure!(!config.reaches.is_empty(), "`reaches` is empty");
        ensure!(config.reaches.len() <= MAX_REACHES, "a dam has room for {MAX_REACHES} `reaches`");
        let mut seen = BTreeSet::new();
        for entry in &config.reaches {
            ensure!(seen.insert(entry.reach), "{} is listed twice", entry.reach);
            entry.check().with_context(|| format!("in the entry for {}", entry.reach))?;
        }
        config.mqtt.as_ref().map_or(Ok(()), Broker::check)?;
        Ok(config)
    }
}

impl Reach {
    const MAX_PERIOD_MS: u64 = 24 * 60 * 60 * 1000;

    pub fn key(&self) -> Result<GroupKey> {
        key_from_pem(&read(&self.key_file)?)
            .with_context(|| format!("{} is not an Ed25519 key in PEM", self.key_file.display()))
    }

    fn check(&self) -> Result<()> {
        let most = Self::MAX_PERIOD_MS;
        let is_in_range = self.period_ms.is_none_or(|ms| (1..=most).contains(&ms));
        ensure!(is_in_range, "`period_ms` must be from 1 to {most}");
        ensure!(!self.sources.is_empty(), "`sources` is empty");
        for source in &self.sources {
            ensure!(
                is_server(source),
                "the source {source:?} must be like \"relay1.example.org:7000\" or \
                 \"https://river.example.org\""
            );
        }
        Ok(())
    }
}

impl Broker {
    pub fn password(&self) -> Result<Option<String>> {
        let text = self.password_file.as_deref().map(read).transpose()?;
        Ok(text.map(|text| {
            text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']).to_owned()
        }))
    }

    fn check(&self) -> Result<()> {
        ensure!(!self.client_id.trim().is_empty(), "`client_id` is empty");
        let is_topic = !self.topic.is_empty() && rumqttc::valid_topic(&self.topic);
        ensure!(is_topic, "`topic` must be like \"basin/north-dam\", without + or #");
        ensure!(
            self.username.is_some() || self.password_file.is_none(),
            "`password_file` needs a `username`"
        );
        Ok(())
    }
}

fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("../../../examples/dam.toml");

    #[test]
    fn the_shipped_example_is_valid_and_each_bad_edit_is_named() {
        assert_eq!(Config::parse(EXAMPLE).unwrap().reaches[0].reach, ReachId(7));
        for (good, wrong, clue) in [
            ("modbus =", "modbuss =", "unknown field `modbuss`"),
            ("period_ms = 5000", "period_ms = 0", "`period_ms` must be"),
            ("max_bound_mm = 100", "max_bound_mm = -1", "max_bound_mm"),
            ("\"relay1", "\"ftp://relay1", "the source \"ftp://relay1"),
            ("org:7000", "org:70000", "the source \"relay1.example.org:70000"),
            ("\", \"relay2", ", relay2", "must be like"),
            ("relay1.example.org:7000", "", "the source \"\""),
            ("basin/north-dam", "basin/#", "`topic`"),
            ("username =", "# username =", "needs a `username`"),
        ] {
            let error = format!("{:#}", Config::parse(&EXAMPLE.replace(good, wrong)).unwrap_err());
            assert!(error.contains(clue), "{error}");
        }
    }

    #[test]
    fn a_password_file_from_windows_gives_the_same_password() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "\u{feff}secret\r\n").unwrap();
        let keys = "host = 'h'\nport = 1\nclient_id = 'dam'\ntopic = 'dam'\npassword_file =";
        let broker: Broker = toml::from_str(&format!("{keys} {:?}", file.path())).unwrap();
        assert_eq!(broker.password().unwrap().unwrap(), "secret");
    }
}
