//! The `[sensor]` table of a station's configuration. `docs/gauges.md` describes each key.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::gauge::GaugeConfig;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case", try_from = "toml::Table")]
pub enum SensorConfig {
    /// Replays a CSV file of `seconds,level_mm`, whose second 0 is at `trace_start_ms`.
    Trace {
        path: PathBuf,
        trace_start_ms: u64,
        /// A logger writes the file, and a row that is older than this gives no report. The kind
        /// `logger` always has it. Without it, the file is a recording.
        #[serde(skip_serializing_if = "Option::is_none")]
        max_age_s: Option<u32>,
        /// The lowest and highest real level, in mm.
        #[serde(skip_serializing_if = "Option::is_none")]
        valid: Option<[f64; 2]>,
    },
    Modbus(GaugeConfig),
    Sdi12(Sdi12Config),
    Command(CommandConfig),
}

/// Serde's own reading of a tagged enum forgets which key an error is about.
impl TryFrom<toml::Table> for SensorConfig {
    type Error = String;

    fn try_from(mut keys: toml::Table) -> Result<Self, String> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Trace {
            path: PathBuf,
            trace_start_ms: u64,
            max_age_s: Option<u32>,
            valid: Option<[f64; 2]>,
        }
        fn read<T: DeserializeOwned>(keys: toml::Table) -> Result<T, String> {
            serde_path_to_error::deserialize(keys).map_err(|error| {
                let key = format!("sensor.{}", error.path());
                format!("`{}`: {}", key.trim_end_matches('.'), error.inner().message())
            })
        }
        match keys.remove("kind").as_ref().and_then(toml::Value::as_str) {
            Some(kind @ ("trace" | "logger")) => read(keys).map(|it: Trace| Self::Trace {
                path: it.path,
                trace_start_ms: it.trace_start_ms,
                max_age_s: it.max_age_s.or((kind == "logger").then_some(DEFAULT_MAX_AGE_S)),
                valid: it.valid,
            }),
            Some("modbus") => read(keys).map(Self::Modbus),
            Some("sdi12" | "sdi-12") => read(keys).map(Self::Sdi12),
            Some("command") => read(keys).map(Self::Command),
            _ => {
                Err(r#"`sensor.kind` must be "modbus", "sdi12", "command", "logger" or "trace""#
                    .into())
            }
        }
    }
}

impl SensorConfig {
    pub(super) fn check(&self) -> Result<()> {
        match self {
            Self::Trace { valid, .. } => valid.map_or(Ok(()), |it| Scale::in_mm(it).check()),
            Self::Modbus(gauge) => gauge.check(),
            Self::Sdi12(gauge) => gauge.check(),
            Self::Command(command) => command.check(),
        }
    }

    /// What its owner should know, if nothing but its level can show that the gauge is alive.
    pub fn lack_of_life(&self) -> Option<String> {
        let (max_age_s, remedy) = match self {
            Self::Modbus(it) if it.counter_address.is_none() => (
                it.max_age_s.unwrap_or(DEFAULT_MAX_AGE_S),
                "Set `counter_address` to a register that keeps changing, such as its clock",
            ),
            Self::Sdi12(it) if it.is_continuous() => (it.max_age_s, "Use an `M` or `C` command"),
            Self::Trace { max_age_s: None, .. } => {
                return Some(
                    "a trace is a recording, whose last row holds for ever. If a logger writes \
                     the file, set `kind = \"logger\"`"
                        .into(),
                );
            }
            _ => return None,
        };
        Some(format!(
            "the gauge has no sign of life but its values, so it reports nothing once they have \
             stood still for {max_age_s} s, as on still water. {remedy}"
        ))
    }

    /// The path that counts from the configuration's file.
    pub(super) fn path_mut(&mut self) -> Option<&mut PathBuf> {
        match self {
            Self::Trace { path, .. } | Self::Command(CommandConfig { dir: path, .. }) => Some(path),
            Self::Modbus(_) | Self::Sdi12(_) => None,
        }
    }
}

/// How an instrument's value becomes a stage.
#[derive(Clone, Copy)]
pub struct Scale {
    pub scale_mm: f64,
    pub offset_mm: i32,
    pub valid: [f64; 2],
}

impl Scale {
    pub fn in_mm(valid: [f64; 2]) -> Self {
        Self { scale_mm: 1.0, offset_mm: 0, valid }
    }

    pub(super) fn check(self) -> Result<()> {
        ensure!(self.scale_mm.is_normal(), "`scale_mm` must be a number other than 0");
        let [lowest, highest] = self.valid;
        ensure!(lowest < highest, "`valid` must be [lowest, highest]");
        let fits = |value| self.scaled_mm(value).abs() <= f64::from(i32::MAX);
        ensure!(fits(lowest) && fits(highest), "`valid` gives levels that are too large to sign");
        Ok(())
    }

    fn scaled_mm(self, value: f64) -> f64 {
        (value * self.scale_mm + f64::from(self.offset_mm)).round()
    }

    pub fn level_mm(self, value: f64) -> Result<i32> {
        let [lowest, highest] = self.valid;
        ensure!((lowest..=highest).contains(&value), "the value {value:?} is outside `valid`");
        Ok(self.scaled_mm(value) as i32)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sdi12Config {
    pub device: PathBuf,
    /// For an adapter that takes commands as text and wakes the bus itself. Without it, the
    /// device is the bus.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub adapter_baud: Option<u32>,
    pub address: char,
    /// The command, without the address and the `!`.
    #[serde(default = "measure_with_crc")]
    pub measure: String,
    /// Which of the measurement's values is the level, counted from 1.
    #[serde(default = "number::<1>")]
    pub value: u32,
    pub scale_mm: f64,
    pub offset_mm: i32,
    pub valid: [f64; 2],
    #[serde(default = "number::<DEFAULT_EVERY_MS>")]
    pub every_ms: u32,
    #[serde(default = "number::<DEFAULT_MAX_AGE_S>")]
    pub max_age_s: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommandConfig {
    /// The program and its arguments. No shell reads them.
    pub command: Vec<String>,
    /// Where it runs.
    #[serde(default = "beside_the_file")]
    pub dir: PathBuf,
    /// Keeps it from the station's secrets. Off unless set, since a command that was written for an
    /// earlier release may need what that forbids. See the journal's bug 2280.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub confined: bool,
    pub scale_mm: f64,
    pub offset_mm: i32,
    pub valid: [f64; 2],
    #[serde(default = "number::<DEFAULT_EVERY_MS>")]
    pub every_ms: u32,
    #[serde(default = "number::<DEFAULT_MAX_AGE_S>")]
    pub max_age_s: u32,
    #[serde(default = "number::<10_000>")]
    pub timeout_ms: u32,
}

const DEFAULT_EVERY_MS: u32 = 2000;
/// The scorecard assumes that every gauge measures once a minute.
pub(crate) const DEFAULT_MAX_AGE_S: u32 = 60;

fn number<const N: u32>() -> u32 {
    N
}

fn measure_with_crc() -> String {
    "MC".into()
}

fn beside_the_file() -> PathBuf {
    ".".into()
}

fn check_pace(every_ms: u32, max_age_s: u32) -> Result<()> {
    ensure!(every_ms > 0, "`every_ms` must be above 0");
    ensure!(every_ms / 1000 < max_age_s, "`max_age_s` must be longer than `every_ms`");
    Ok(())
}

impl Sdi12Config {
    /// Whether the command fetches the sensor's last values, and starts no measurement.
    pub fn is_continuous(&self) -> bool {
        self.measure.starts_with('R')
    }

    pub fn scale(&self) -> Scale {
        Scale { scale_mm: self.scale_mm, offset_mm: self.offset_mm, valid: self.valid }
    }

    fn check(&self) -> Result<()> {
        ensure!(self.address.is_ascii_alphanumeric(), "`address` must be one digit or letter");
        let is_known = matches!(
            self.measure.as_bytes(),
            [b'M' | b'C']
                | [b'M' | b'C', b'C' | b'1'..=b'9']
                | [b'M' | b'C', b'C', b'1'..=b'9']
                | [b'R', b'0'..=b'9']
                | [b'R', b'C', b'0'..=b'9']
        );
        ensure!(is_known, "`measure` must be like M, MC, M1, MC1, C, CC, R0 or RC0");
        ensure!((1..=99).contains(&self.value), "`value` must be from 1 to 99");
        ensure!(self.adapter_baud != Some(0), "`adapter_baud` must be above 0");
        check_pace(self.every_ms, self.max_age_s).and(self.scale().check())
    }
}

impl CommandConfig {
    pub fn scale(&self) -> Scale {
        Scale { scale_mm: self.scale_mm, offset_mm: self.offset_mm, valid: self.valid }
    }

    fn check(&self) -> Result<()> {
        ensure!(!self.command.is_empty(), "`command` must name a program");
        ensure!(self.timeout_ms > 0, "`timeout_ms` must be above 0");
        check_pace(self.every_ms, self.max_age_s).and(self.scale().check())
    }
}
