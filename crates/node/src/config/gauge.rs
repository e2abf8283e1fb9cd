//! Where a Modbus gauge is, and how its registers become a level above the reach's datum.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::check_address;

/// No gauge resolves less. A float that is smaller, but not zero, has its bytes in another order.
const FINEST_MM: f64 = 0.01;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GaugeConfig {
    pub link: Link,
    pub unit: u8,
    pub table: Table,
    /// Of the level's first register, counted from 0.
    pub address: u16,
    pub format: Format,
    // Reads gauges that send the low word first. Off, since most send the high one, and the wrong
    // order gives nonsense. Turn it on if the gauge's manual says so. No gain was measured, and
    // there is no journal entry.
    /// For 32-bit formats.
    #[serde(default)]
    pub low_word_first: bool,
    /// The level is the value times this, plus `offset_mm`. Negative for a gauge that looks down.
    pub scale_mm: f64,
    pub offset_mm: i32,
    /// The lowest and highest value that is a measurement, and not the gauge's code for a fault.
    pub valid: [f64; 2],
    // Tells a frozen gauge from a still river, for a second read an epoch. Off, since not every
    // gauge has a counter. Set it if yours does. No gain was measured, and there is no journal
    // entry.
    /// A register that changes with every measurement, if the gauge has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub counter_address: Option<u16>,
    /// The time that one sample may take, connecting included.
    pub timeout_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum Link {
    /// `host:port`.
    Tcp(String),
    /// Eight data bits, always.
    Rtu { device: PathBuf, baud: u32, parity: Parity, stop_bits: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Parity {
    None,
    Even,
    Odd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Table {
    Holding,
    Input,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    U16,
    I16,
    U32,
    I32,
    F32,
}

impl Format {
    pub fn registers(self) -> u16 {
        match self {
            Self::U16 | Self::I16 => 1,
            Self::U32 | Self::I32 | Self::F32 => 2,
        }
    }

    fn value(self, bits: u32) -> f64 {
        match self {
            Self::U16 | Self::U32 => bits.into(),
            Self::I16 => (bits as i16).into(),
            Self::I32 => bits.cast_signed().into(),
            Self::F32 => f32::from_bits(bits).into(),
        }
    }
}

impl GaugeConfig {
    pub(super) fn check(&self) -> Result<()> {
        match &self.link {
            Link::Tcp(address) => check_address("link.tcp", address)?,
            Link::Rtu { baud, stop_bits, .. } => {
                ensure!(*baud > 0, "`baud` must be above 0");
                ensure!((1..=2).contains(stop_bits), "`stop_bits` must be 1 or 2");
                ensure!(self.unit != 0, "`unit` 0 is the broadcast, which no gauge answers");
            }
        }
        ensure!(self.scale_mm.is_normal(), "`scale_mm` must be a number other than 0");
        ensure!(self.timeout_ms > 0, "`timeout_ms` must be above 0");
        let [lowest, highest] = self.valid;
        ensure!(lowest < highest, "`valid` must be [lowest, highest]");
        let fits = |value| self.scaled_mm(value).abs() <= f64::from(i32::MAX);
        ensure!(fits(lowest) && fits(highest), "`valid` gives levels that are too large to sign");
        Ok(())
    }

    fn scaled_mm(&self, value: f64) -> f64 {
        (value * self.scale_mm + f64::from(self.offset_mm)).round()
    }

    pub fn level_mm(&self, registers: &[u16]) -> Result<i32> {
        let join = |high: u16, low: u16| u32::from(high) << u16::BITS | u32::from(low);
        let bits = match (self.format.registers(), registers) {
            (1, &[only]) => only.into(),
            (2, &[low, high]) if self.low_word_first => join(high, low),
            (2, &[high, low]) => join(high, low),
            (asked, _) => bail!("the gauge gave {} registers for {asked}", registers.len()),
        };
        let (value, [lowest, highest]) = (self.format.value(bits), self.valid);
        ensure!((lowest..=highest).contains(&value), "the value {value} is outside `valid`");
        let is_minute = value != 0.0 && (value * self.scale_mm).abs() < FINEST_MM;
        ensure!(
            !(self.format == Format::F32 && is_minute),
            "the value {value:.2e} is too small to be a measurement: check `low_word_first`, and the gauge's byte order"
        );
        Ok(self.scaled_mm(value) as i32)
    }
}
