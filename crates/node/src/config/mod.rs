//! The TOML files that an operator writes.
//!
//! Unknown keys are refused. A relative path counts from the file that names it, so a directory
//! of configurations can be copied to another host.

mod charter;
mod charters;
pub mod gauge;
pub mod opener;
mod second_link;
pub mod sensor;
pub mod text;

use std::fs;
use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::{Home, files};
use anyhow::{Context, Result, ensure};
use basin_reading::ReachId;
use jiff::{Span, SpanRelativeTo};
use rustls::pki_types::DnsName;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use charter::{CharterFile, MemberEntry};
pub use charters::Charters;
pub use second_link::SecondLink;
pub use sensor::SensorConfig;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StationConfig {
    pub name: String,
    /// `host:port` of the QUIC socket. Without it the station dials from any port.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peer: Option<String>,
    /// The network interface or own address by which it sends while its first link has failed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub second_link: Option<SecondLink>,
    /// `host:port` of the HTTP API. It may have the same port number as `peer`.
    pub http: String,
    /// A little less than the link's rate. Ceremonies and history keep below it on long paths, so
    /// that they never queue ahead of an epoch's messages. If it is not given: 4,500.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uplink_kbit_s: Option<NonZeroU32>,
    /// How fast it copies old history that no client has asked for. Zero copies none. If it is not given, it
    /// copies only the last week, at 50,000.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub backfill_bytes_per_s: Option<u64>,
    // Gains a disk that stops growing, by 0.6 GB a year. Off, so that the default loses nothing. Set it
    // on a small card (journal/disks/limiting-history.md).
    /// How much history it keeps, such as `90d` or `12h`. It fetches older epochs when a client asks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keep_history: Option<String>,
    /// The HTTP addresses of relays that serve its reach. While it lacks its witnesses, it asks them
    /// for newer rosters. They need not be honest.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<String>,
    /// The secret key. The group key is pinned beside it, at [`crate::keys::pin_path`].
    pub identity: PathBuf,
    pub data_dir: PathBuf,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pid_file: Option<PathBuf>,
    /// The reach's [`CharterFile`].
    pub charter: PathBuf,
    pub sensor: SensorConfig,
}

/// The fields mean what those of [`StationConfig`] do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WitnessConfig {
    pub name: String,
    pub peer: String,
    pub http: String,
    /// History and answers over HTTP take half of it at most. If it is not given: 4,000 for each reach,
    /// and at least 100,000.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uplink_kbit_s: Option<NonZeroU32>,
    /// For each reach. If it is not given, the reaches share what the link and the cores can spare.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub backfill_bytes_per_s: Option<u64>,
    /// The HTTP address of every relay that follows it. It deletes old reports only once all of them have
    /// signed for those, and without any it deletes none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<String>,
    /// In an overload it serves these next after the reaches in flood. Every witness needs the same list.
    #[serde(default, skip_serializing_if = "Vec::is_empty", with = "text::reaches")]
    pub reaches_feeding_dams: Vec<ReachId>,
    // Gains a limit on the traffic or the CPU that a witness uses. Off, since a witness finds its own limit. Set it
    // on a metered link or a shared machine (journal/speed/parking-whole-reaches.md).
    /// It serves no more at once, and parks the rest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_served_reaches: Option<NonZeroU32>,
    pub identity: PathBuf,
    pub data_dir: PathBuf,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pid_file: Option<PathBuf>,
    /// The [`CharterFile`] of each reach that it serves, or directories of them. SIGHUP adds new ones.
    pub charters: Vec<PathBuf>,
}

impl StationConfig {
    /// Reads and checks the file. The paths in the result work from the current directory.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = read_toml(path)?;
        check_node(config.peer.as_deref(), &config.http).with_context(|| bad(path))?;
        config.kept_history().with_context(|| bad(path))?;
        config.sensor.check().with_context(|| bad(path))?;
        let paths = [&mut config.identity, &mut config.data_dir, &mut config.charter];
        anchor(path, paths.into_iter().chain(config.sensor.path_mut()).chain(&mut config.pid_file));
        Ok(config)
    }

    /// `None` keeps everything.
    pub fn kept_history(&self) -> Result<Option<Duration>> {
        /// So `6m`, meant as months, is refused rather than taken for minutes.
        const LEAST: Duration = Duration::from_secs(2 * 3600);
        let parse = |text: &String| {
            let span = text.trim().to_lowercase().parse::<Span>().ok();
            let kept = span.and_then(|it| it.to_duration(SpanRelativeTo::days_are_24_hours()).ok());
            kept.and_then(|it| it.try_into().ok()).filter(|it| *it >= LEAST).with_context(|| {
                format!(
                    "`keep_history` is {text:?}, but must be in weeks, days or hours, like \"90d\", and \
                     at least \"2h\""
                )
            })
        };
        self.keep_history.as_ref().map(parse).transpose()
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        write_toml(path, self)
    }

    pub fn home(&self) -> Home<'_> {
        Home { name: &self.name, identity: &self.identity, data_dir: &self.data_dir }
    }
}

impl WitnessConfig {
    /// Reads and checks the file. The paths in the result work from the current directory.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = read_toml(path)?;
        config.check().with_context(|| bad(path))?;
        let charters = config.charters.iter_mut();
        let paths = [&mut config.identity, &mut config.data_dir];
        anchor(path, charters.chain(paths).chain(&mut config.pid_file));
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        write_toml(path, self)
    }

    pub fn home(&self) -> Home<'_> {
        Home { name: &self.name, identity: &self.identity, data_dir: &self.data_dir }
    }

    fn check(&self) -> Result<()> {
        ensure!(!self.charters.is_empty(), "`charters` is empty");
        ensure!(
            self.backfill_bytes_per_s != Some(0),
            "`backfill_bytes_per_s` is 0, but a witness must copy all history after a lost disk: delete the line"
        );
        self.relays.iter().try_for_each(|it| check_address("relays", it))?;
        check_node(Some(&self.peer), &self.http)
    }
}

fn check_node(peer: Option<&str>, http: &str) -> Result<()> {
    peer.map_or(Ok(()), |peer| check_address("peer", peer))?;
    check_address("http", http)
}

/// Whether a machine could have this name or IP address.
pub fn is_host(host: &str) -> bool {
    /// Leaves room for a port in a roster's field.
    const MAX_HOST_BYTES: usize = 240;
    match host.parse::<IpAddr>() {
        Ok(ip) => !(ip.is_unspecified() || ip.is_multicast() || ip == Ipv4Addr::BROADCAST),
        Err(_) => host.len() <= MAX_HOST_BYTES && DnsName::try_from(host).is_ok(),
    }
}

/// Whether the value of this key is a `host:port`.
pub fn check_address(field: &str, address: &str) -> Result<()> {
    let fits = address.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty() && port.parse::<u16>().is_ok_and(|port| port != 0)
    });
    ensure!(fits, "`{field}` is {address:?}, but must be like \"gauge7.example.org:7000\"");
    Ok(())
}

fn anchor<'a>(file: &Path, paths: impl Iterator<Item = &'a mut PathBuf>) {
    let dir = file.parent().unwrap_or(Path::new(""));
    for path in paths {
        *path = dir.join(&*path);
    }
}

fn bad(path: &Path) -> String {
    format!("{} is not valid", path.display())
}

/// Its errors name the file and the line.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let parse = || {
        let text = crate::table::text(&bytes);
        if str::from_utf8(&bytes).is_err() {
            let without_comments = toml::from_str::<toml::Table>(&text)?.to_string();
            without_comments.lines().try_for_each(crate::table::ensure_decoded)?;
        }
        anyhow::Ok(toml::from_str(&text)?)
    };
    parse().with_context(|| bad(path))
}

pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    let write = || {
        anyhow::Ok(files::replace(path, toml::to_string(value)?.as_bytes(), files::PUBLIC_MODE)?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const STATION: &str = r#"
name = "r01-s01"
peer = "gauge1:7000"
http = "gauge1:7000"
identity = "identity.key"
data_dir = "/var/lib/basin"
charter = "../r01.toml"

[sensor]
kind = "trace"
path = "trace.csv"
trace_start_ms = 5
"#;

    fn load(text: &str) -> (tempfile::TempDir, Result<StationConfig>) {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("station.toml");
        fs::write(&path, text).unwrap();
        (dir, StationConfig::load(&path))
    }

    #[test]
    fn paths_count_from_the_file() {
        let (dir, config) = load(STATION);
        let config = config.unwrap();
        assert_eq!(config.identity, dir.path().join("identity.key"));
        assert_eq!(config.charter, dir.path().join("../r01.toml"));
        assert_eq!(config.data_dir, Path::new("/var/lib/basin"));
        let path = dir.path().join("trace.csv");
        assert_eq!(
            config.sensor,
            SensorConfig::Trace { path, trace_start_ms: 5, max_age_s: None, valid: None }
        );

        let copy = dir.path().join("copy.toml");
        config.save(&copy).unwrap();
        assert_eq!(StationConfig::load(&copy).unwrap(), config);
    }

    #[test]
    fn errors_say_what_and_where() {
        for (good, wrong, clues) in [
            ("name =", "keep_history = \"6m\"\nname =", ["`keep_history`", "at least"]),
            ("name =", "keep_history = \"-9d\"\nname =", ["`keep_history`", "-9d"]),
            ("name =", "keep_history = \"90\"\nname =", ["`keep_history`", "90d"]),
            ("name =", "second_link = \"10.0.0\"\nname =", ["second_link", "wwan1"]),
            ("data_dir", "datadir", ["datadir", "line 6"]),
            ("trace_start_ms", "start_ms", ["unknown field `start_ms`", "line"]),
            ("ms = 5", "ms = 5.0", ["`sensor.trace_start_ms`", "floating point"]),
            ("\"trace\"", "\"radar\"", ["`sensor.kind`", "sdi12"]),
            ("peer = \"gauge1:7000\"", "peer = \"gauge1\"", ["`peer`", "gauge1"]),
        ] {
            let error = format!("{:#}", load(&STATION.replace(good, wrong)).1.unwrap_err());
            assert!(error.contains("station.toml"), "{error}");
            assert!(clues.iter().all(|clue| error.contains(clue)), "{error}");
        }
    }
}
